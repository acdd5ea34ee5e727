//! The signature on a form's policy.

use std::time::Duration;

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};

use super::{Scheme, Validity, mismatch, v4};
use crate::{
    error::{Result, refuse},
    form::Form,
    request::Request,
};

pub struct Claim {
    /// `None` in version 2, which is boto3's default. Unlike a URL's, it covers all that the form may do.
    scope: Option<String>,
    signature: Vec<u8>,
}

impl Claim {
    pub fn of(form: &Form) -> Result<super::Claim> {
        let (access_key, scope, signature, made) = if let Some(signature) = form.field("signature") {
            (form.required("awsaccesskeyid")?, None, BASE64_STANDARD.decode(signature).ok(), Duration::ZERO)
        } else {
            let signature = hex::decode(form.required("x-amz-signature")?).ok();
            if form.required("x-amz-algorithm")? != v4::ALGORITHM {
                refuse!(NotImplemented, "x-amz-algorithm must be {}", v4::ALGORITHM);
            }
            let (access_key, scope) = v4::split_credential(form.required("x-amz-credential")?)?;
            (access_key, Some(scope.into()), signature, v4::date(form.required("x-amz-date")?)?)
        };
        Ok(super::Claim {
            access_key: access_key.into(),
            validity: Validity::Until { expires: form.policy.expires, made },
            scheme: Scheme::Form(Self { scope, signature: signature.unwrap_or_default() }),
        })
    }

    /// The signature covers only the forms that its policy allows.
    pub fn verify(&self, request: &Request, secret: &str) -> Result<()> {
        let form = request.form.as_ref().expect("the claim is from it");
        let key = match &self.scope {
            Some(scope) => v4::signing_key(secret, scope),
            None => hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, secret.as_bytes()),
        };
        hmac::verify(&key, form.required("policy")?.as_bytes(), &self.signature).or_else(|_| mismatch())?;
        form.require_within_policy()
    }
}
