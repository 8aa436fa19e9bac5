//! Encrypts and authenticates bytes that hosts pass to each other outside their own connections.

use ring::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk, Salt},
};

/// A secret that all nodes of one role have, because it is derived from their private key.
/// During a rotation it closes with the key in use, and opens with either.
#[derive(Clone, Debug)]
pub struct Seal(Vec<Prk>);

impl Seal {
    pub(crate) fn derive<'a>(secrets: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let salt = Salt::new(HKDF_SHA256, b"spareline seal");
        Self(secrets.into_iter().map(|it| salt.extract(it)).collect())
    }

    /// Seals `content` for one place. It does not open at any other.
    pub fn close(&self, place: &str, content: &[u8]) -> Vec<u8> {
        let (nonce, mut sealed): ([u8; NONCE_LEN], _) = (rand::random(), content.to_vec());
        key(&self.0[0], place)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .expect("the content is shorter than the cipher's limit of 256 GB");
        sealed.extend(nonce);
        sealed
    }

    /// Returns `None` unless a holder of this seal has made exactly these bytes for this place.
    pub fn open(&self, place: &str, sealed: &[u8]) -> Option<Vec<u8>> {
        let (sealed, nonce) = sealed.split_last_chunk()?;
        self.0.iter().find_map(|secret| {
            let (nonce, mut content) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
            let length =
                key(secret, place).open_in_place(nonce, Aad::empty(), &mut content).ok()?.len();
            content.truncate(length);
            Some(content)
        })
    }
}

fn key(secret: &Prk, place: &str) -> LessSafeKey {
    let place = [place.as_bytes()];
    let key = secret.expand(&place, &CHACHA20_POLY1305).expect("a key is one hash long");
    LessSafeKey::new(key.into())
}
