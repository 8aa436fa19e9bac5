//! The clients of S3, Google Cloud Storage and Azure Blob Storage.

use std::{env, fs, sync::Arc, time::Duration};

use object_store::{
    Certificate, ClientConfigKey, ClientOptions, Error, ObjectStore, Result, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    client::{HttpClient, HttpConnector, ReqwestConnector},
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
};

use super::{key_file::KeyFile, odd_keys::WithoutOddKeys};

/// Pairs of an environment variable's name and a value that overrides it.
type Settings<'a> = &'a [(&'a str, &'a str)];

/// A request may take any time, since many share a link that may be narrow. It fails on silence.
/// The client takes no setting for "never".
pub(super) const TIMEOUTS: Settings = &[("TIMEOUT", "1day"), ("READ_TIMEOUT", "30s")];
/// The store is silent while it receives a part, so the leader's deadline for the job must do.
pub(super) const UPLOAD_TIMEOUTS: Settings = &[("TIMEOUT", "1day")];
/// AWS's own tools read these variables, but the client does not.
const OWN_VARIABLES: [&str; 3] = [CA_BUNDLE, KEY_FILE, PROFILE];
const KEY_FILE: &str = "AWS_SHARED_CREDENTIALS_FILE";
const PROFILE: &str = "AWS_PROFILE";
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
    ($builder:expr, $trusting:expr, $settings:expr, $keys:ident, $($endpoint:ident),+) => {{
        // The checkpoint manager retries too, on another host and with the newest checkpoint.
        let retry_timeout = Duration::from_secs(10);
        let retry = RetryConfig { max_retries: 3, retry_timeout, ..Default::default() };
        let mut builder = $builder.with_retry(retry).with_http_connector(WithoutOddKeys($trusting));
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
    let (builder, mut trusting) = (builder.with_disable_bulk_delete(true), Trusting::default());
    let variable = |name: &str| {
        let given = settings.iter().rfind(|it| it.0 == name).map(|it| it.1.to_owned());
        given.or_else(|| env::var(name).ok()).filter(|it| !it.is_empty())
    };
    let settings = settings.iter().filter(|it| !OWN_VARIABLES.contains(&it.0));
    if let Some(path) = variable(CA_BUNDLE) {
        trusting = Trusting::read(&path).map_err(|why| Error::Generic {
            store: "S3",
            source: format!("cannot use {path} as {CA_BUNDLE}: {why}").into(),
        })?;
    }
    let builder: Result<AmazonS3Builder> =
        configured!(builder, trusting, settings, AmazonS3ConfigKey, Endpoint, S3Endpoint);
    let mut builder = builder?;
    // The order of precedence is that of AWS's tools.
    if variable("AWS_ACCESS_KEY_ID").or(variable("AWS_WEB_IDENTITY_TOKEN_FILE")).is_none()
        && let Some(path) = variable(KEY_FILE)
    {
        let role = builder.clone().build().map(|it| it.credentials().clone()).ok();
        let profile = variable(PROFILE).unwrap_or("default".into());
        builder = builder.with_credentials(Arc::new(KeyFile::open(path, profile, role)));
    }
    Ok(builder)
}

/// Makes clients that trust these authorities, and the system's. `with_client_options` would drop
/// the options that came from the environment.
#[derive(Debug, Default)]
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
    let builder = builder.with_disable_bulk_delete(true);
    configured!(builder, Trusting::default(), settings, GoogleConfigKey, BaseUrl)
}

fn azure(container: &str, settings: Settings) -> Result<MicrosoftAzureBuilder> {
    let builder = MicrosoftAzureBuilder::from_env().with_container_name(container);
    configured!(builder, Trusting::default(), settings, AzureConfigKey, Endpoint)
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

    #[tokio::test]
    async fn keys_that_are_renewed_in_their_file_reach_an_open_client() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let keys = |profile, token| {
            format!(
                "[{profile}]\naws_access_key_id = a\naws_secret_access_key = b\naws_session_token = {token}\n"
            )
        };
        let settings = [
            (KEY_FILE, file.path().to_str().unwrap()),
            (PROFILE, "lab"),
            ("AWS_ACCESS_KEY_ID", ""),
            ("AWS_SECRET_ACCESS_KEY", ""),
            ("AWS_WEB_IDENTITY_TOKEN_FILE", ""),
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
            ("AWS_METADATA_ENDPOINT", "http://127.0.0.1:1"),
        ];
        open("s3", "bucket", &settings).unwrap().unwrap();
        let client = s3("bucket", &settings).unwrap().build().unwrap();
        // The file gets its first keys only after the client has been opened.
        for (text, token) in [
            (keys("lab", "old"), "old"),
            (String::new(), "old"),
            (keys("default", "other") + &keys("lab", "new=="), "new=="),
        ] {
            fs::write(&file, text).unwrap();
            let keys = client.credentials().get_credential().await.unwrap();
            assert_eq!(keys.token.as_deref(), Some(token));
        }
    }
}
