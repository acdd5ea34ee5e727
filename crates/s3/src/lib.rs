//! The S3 API over the tenant API.
