//! Boot, the commit pipeline, the reply gate and the tenant API.
