//! Encrypts and authenticates bytes that hosts pass to each other outside their own connections.

use ring::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk, Salt},
};

/// A secret that all nodes of one role have, because it is derived from their private key.
#[derive(Clone, Debug)]
pub struct Seal(Prk);

impl Seal {
    pub(crate) fn derive(secret: &[u8]) -> Self {
        Self(Salt::new(HKDF_SHA256, b"spareline seal").extract(secret))
    }

    /// Seals `content` for one place. It does not open at any other.
    pub fn close(&self, place: &str, content: &[u8]) -> Vec<u8> {
        let (nonce, mut sealed): ([u8; NONCE_LEN], _) = (rand::random(), content.to_vec());
        self.key(place)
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
        let (nonce, mut content) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        let length = self.key(place).open_in_place(nonce, Aad::empty(), &mut content).ok()?.len();
        content.truncate(length);
        Some(content)
    }

    fn key(&self, place: &str) -> LessSafeKey {
        let place = [place.as_bytes()];
        let key = self.0.expand(&place, &CHACHA20_POLY1305).expect("a key is one hash long");
        LessSafeKey::new(key.into())
    }
}
