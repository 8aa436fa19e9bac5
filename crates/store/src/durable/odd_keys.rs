//! Takes the keys that `object_store` cannot name out of a bucket's listings.
//!
//! It fails a whole listing on one key with `//`, `..` or a control character, and has no way to skip
//! one. None of our objects has such a key.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
    path::Path,
};

/// The elements of a listing, each with its child that has the key: S3's and Google's, then Azure's.
const ENTRIES: [(&str, &str); 4] =
    [("Contents", "Key"), ("CommonPrefixes", "Prefix"), ("Blob", "Name"), ("BlobPrefix", "Name")];

/// Wraps a connector, and each client that it makes.
#[derive(Debug)]
pub(super) struct WithoutOddKeys<T>(pub T);

impl<T: HttpConnector> HttpConnector for WithoutOddKeys<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(WithoutOddKeys(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for WithoutOddKeys<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|it| ["list-type=2", "comp=list"].contains(&it));
        let response = self.0.execute(request).await?;
        if !is_listing {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let listing = String::from_utf8_lossy(&body.bytes().await?).into_owned();
        Ok(HttpResponse::from_parts(head, ENTRIES.into_iter().fold(listing, without_odd).into()))
    }
}

/// A `<` in a key is escaped, so a search finds only real tags.
fn without_odd(listing: String, (entry, key): (&str, &str)) -> String {
    let [(open, close), (open_key, close_key)] =
        [entry, key].map(|it| (format!("<{it}>"), format!("</{it}>")));
    let is_odd = |entry: &str| {
        let escaped = entry.split_once(&open_key)?.1.split_once(&close_key)?.0;
        Some(!quick_xml::escape::unescape(escaped).is_ok_and(|key| Path::parse(key).is_ok()))
    };
    let parts = listing.split_inclusive(&close).map(|part| match part.split_once(&open) {
        Some((before, entry)) if entry.ends_with(&close) && is_odd(entry) == Some(true) => before,
        _ => part,
    });
    parts.collect()
}
