//! The clients of S3, Google Cloud Storage and Azure Blob Storage.

use std::{env, fs, sync::Arc, time::Duration};

use object_store::{
    Certificate, ClientConfigKey, ClientOptions, Error, ObjectStore, Result, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    client::{HttpClient, HttpConnector, ReqwestConnector},
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
};

/// Pairs of an environment variable's name and a value that overrides it.
type Settings<'a> = &'a [(&'a str, &'a str)];

/// A request may take any time, since many share a link that may be narrow. It fails on silence.
/// The client takes no setting for "never".
pub(super) const TIMEOUTS: Settings = &[("TIMEOUT", "1day"), ("READ_TIMEOUT", "30s")];
/// The store is silent while it receives a part, so the leader's deadline for the job must do.
pub(super) const UPLOAD_TIMEOUTS: Settings = &[("TIMEOUT", "1day")];
/// AWS's own tools read this variable, but the client does not.
const CA_BUNDLE: &str = "AWS_CA_BUNDLE";

/// `None` if no service has this scheme.
pub(super) fn open(
    scheme: &str,
    bucket: &str,
    settings: Settings,
) -> Option<Result<Arc<dyn ObjectStore>>> {
    // This fails only if a provider is already installed, and that one works too.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Some(match scheme {
        "s3" => s3(bucket, settings).and_then(AmazonS3Builder::build).map(shared),
        "gs" => google(bucket, settings).and_then(GoogleCloudStorageBuilder::build).map(shared),
        "az" => azure(bucket, settings).and_then(MicrosoftAzureBuilder::build).map(shared),
        _ => return None,
    })
}

fn shared(store: impl ObjectStore) -> Arc<dyn ObjectStore> {
    Arc::new(store)
}

/// Applies the settings to a builder, and then the rules for its endpoints. The three builders have
/// the same methods, but no trait for them.
macro_rules! configured {
    ($builder:expr, $settings:expr, $keys:ident, $($endpoint:ident),+) => {{
        // The checkpoint manager retries too, on another host and with the newest checkpoint.
        let retry_timeout = Duration::from_secs(10);
        let retry = RetryConfig { max_retries: 3, retry_timeout, ..Default::default() };
        let mut builder = $builder.with_retry(retry);
        for (name, value) in $settings {
            builder = builder.with_config(name.to_ascii_lowercase().parse()?, *value);
        }
        for key in [$($keys::$endpoint),+] {
            let Some(url) = builder.get_config_value(&key) else { continue };
            // As in the services' own tools, such an endpoint is enough to allow unencrypted requests.
            if url.starts_with("http://") {
                builder = builder.with_config($keys::Client(ClientConfigKey::AllowHttp), "true");
            }
            builder = builder.with_config(key, without_password(&url));
        }
        Ok(builder)
    }};
}

/// Many services that speak the protocol of S3 or of Google's lack bulk deletes, and would keep every
/// checkpoint. All of them can delete one object at a time.
fn s3(bucket: &str, settings: Settings) -> Result<AmazonS3Builder> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let mut builder = builder.with_disable_bulk_delete(true);
    let (bundles, settings): (Vec<_>, Vec<&_>) = settings.iter().partition(|it| it.0 == CA_BUNDLE);
    let bundle = bundles.last().map(|it| it.1.to_owned()).or_else(|| env::var(CA_BUNDLE).ok());
    if let Some(path) = bundle.filter(|it| !it.is_empty()) {
        let trusting = Trusting::read(&path).map_err(|why| Error::Generic {
            store: "S3",
            source: format!("cannot use {path} as {CA_BUNDLE}: {why}").into(),
        })?;
        builder = builder.with_http_connector(trusting);
    }
    configured!(builder, settings, AmazonS3ConfigKey, Endpoint, S3Endpoint)
}

/// Makes clients that trust these authorities, and the system's. `with_client_options` would drop
/// the options that came from the environment.
#[derive(Debug)]
struct Trusting(Vec<Certificate>);

impl Trusting {
    fn read(path: &str) -> anyhow::Result<Self> {
        let authorities = Certificate::from_pem_bundle(&fs::read(path)?)?;
        anyhow::ensure!(!authorities.is_empty(), "it has no certificate in PEM format");
        Ok(Self(authorities))
    }
}

impl HttpConnector for Trusting {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        let authorities = self.0.iter().cloned();
        let options = authorities.fold(options.clone(), ClientOptions::with_root_certificate);
        ReqwestConnector::default().connect(&options)
    }
}

fn google(bucket: &str, settings: Settings) -> Result<GoogleCloudStorageBuilder> {
    let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket);
    configured!(builder.with_disable_bulk_delete(true), settings, GoogleConfigKey, BaseUrl)
}

fn azure(container: &str, settings: Settings) -> Result<MicrosoftAzureBuilder> {
    let builder = MicrosoftAzureBuilder::from_env().with_container_name(container);
    configured!(builder, settings, AzureConfigKey, Endpoint)
}

/// Requests are signed, so a password in an endpoint is of no use. Errors would quote it.
fn without_password(url: &str) -> String {
    let Some((start, rest)) = url.rsplit_once('@') else { return url.into() };
    format!("{}{rest}", start.find("://").map_or("", |at| &start[..at + 3]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_loses_its_password() {
        let builder = s3("bucket", &[("AWS_ENDPOINT_URL", "http://me:se/cr@t@s3:9000")]);
        let endpoint = builder.unwrap().get_config_value(&AmazonS3ConfigKey::Endpoint);
        assert_eq!(endpoint.unwrap(), "http://s3:9000");
    }

    #[test]
    fn a_ca_bundle_that_is_missing_or_empty_is_named() {
        for (path, why) in
            [("/no/such.pem", "No such file"), ("/dev/null", "it has no certificate")]
        {
            let error = s3("bucket", &[(CA_BUNDLE, path)]).unwrap_err().to_string();
            assert!(error.contains(&format!("{path} as AWS_CA_BUNDLE: {why}")), "{error}");
        }
    }
}
