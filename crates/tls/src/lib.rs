//! TLS 1.3 between two ends that have only a secret in common. It does no I/O.
//!
//! Both ends derive the same Ed25519 key from the secret, show it as a raw public key (RFC 7250), and
//! accept no other. So a finished handshake means that the other end has the secret, here and now.
//!
//! The name that the dialer asks for is derived from the secret too. A caller without it is turned
//! away after its first message: it costs no signature, and learns nothing to test guesses against.
//! That name travels in the clear, so it proves nothing.

use std::sync::Arc;

use aws_lc_rs::{
    hkdf::{HKDF_SHA256, Salt},
    signature::Ed25519KeyPair,
};
pub use rustls::{AlertDescription, Connection, Error};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName,
    ServerConfig, ServerConnection, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs as backend,
        verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ClientHello, NoServerSessionStorage, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

/// A key for one purpose, from which neither the secret nor another purpose's key can be had.
pub fn derive(secret: &[u8], purpose: &[&[u8]]) -> [u8; 32] {
    let mut key = [0; 32];
    let extracted = Salt::new(HKDF_SHA256, b"moorings").extract(secret);
    let expanded = extracted.expand(purpose, HKDF_SHA256);
    expanded.and_then(|bytes| bytes.fill(&mut key)).expect("the key is as long as the hash");
    key
}

/// One end of any number of connections.
pub struct Endpoint {
    dialer: Arc<ClientConfig>,
    acceptor: Arc<ServerConfig>,
    identity: Arc<Identity>,
}

impl Endpoint {
    /// Each `service` has a key of its own. Ends whose `version` differs refuse each other with
    /// [`AlertDescription::NoApplicationProtocol`], and ends whose secret does with `AccessDenied`.
    pub fn new(secret: &[u8], service: &str, version: u16) -> Self {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![backend::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![backend::kx_group::X25519],
            ..backend::default_provider()
        });
        let identity = Arc::new(Identity::new(secret, service, &provider));
        let protocols = vec![format!("moorings-{service}/{version}").into_bytes()];
        let own_key = AlwaysResolvesClientRawPublicKeys::new(identity.key.clone());

        let mut dialer = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is one of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(identity.clone())
            .with_client_cert_resolver(Arc::new(own_key));
        dialer.alpn_protocols = protocols.clone();
        dialer.resumption = Resumption::disabled();

        let mut acceptor = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is one of TLS 1.3")
            .with_client_cert_verifier(identity.clone())
            .with_cert_resolver(identity.clone());
        acceptor.alpn_protocols = protocols;
        acceptor.session_storage = Arc::new(NoServerSessionStorage {});
        acceptor.send_tls13_tickets = 0;

        Self { dialer: Arc::new(dialer), acceptor: Arc::new(acceptor), identity }
    }

    pub fn dial(&self) -> Result<Connection, Error> {
        let name = ServerName::try_from(self.identity.name.clone()).expect("it is a host's name");
        Ok(ClientConnection::new(self.dialer.clone(), name)?.into())
    }

    pub fn accept(&self) -> Result<Connection, Error> {
        Ok(ServerConnection::new(self.acceptor.clone())?.into())
    }

    /// Whether the caller has asked for the right name, and so is more likely a member than others.
    pub fn was_named_by(&self, caller: &Connection) -> bool {
        matches!(caller, Connection::Server(caller) if self.identity.is_named(caller.server_name()))
    }
}

/// What both ends show, and all that they accept.
#[derive(Debug)]
struct Identity {
    name: String,
    key: Arc<CertifiedKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Identity {
    fn new(secret: &[u8], service: &str, provider: &CryptoProvider) -> Self {
        let [seed, name] = [b"key of ".as_slice(), b"name of "]
            .map(|it| derive(secret, &[it, service.as_bytes()]));
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).map(|pair| pair.to_pkcs8v1());
        let document = pair.expect("any 32 bytes are a seed").expect("a key can be written");
        let private = backend::sign::any_eddsa_type(&document.as_ref().into());
        let private = private.expect("it is an Ed25519 key");
        let public = private.public_key().expect("it has a public half").to_vec();
        let name: String = name[..16].iter().map(|byte| format!("{byte:02x}")).collect();
        Self {
            name: format!("{name}.invalid"),
            key: Arc::new(CertifiedKey::new(vec![public.into()], private)),
            algorithms: provider.signature_verification_algorithms,
        }
    }

    fn is_named(&self, name: Option<&str>) -> bool {
        name.is_some_and(|name| is_same(name.as_bytes(), self.name.as_bytes()))
    }

    fn check_key(&self, shown: &CertificateDer) -> Result<(), Error> {
        match is_same(shown, &self.key.cert[0]) {
            true => Ok(()),
            false => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    /// Against our own key, whichever was shown.
    fn check_signature(
        &self,
        message: &[u8],
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = self.key.cert[0].as_ref().into();
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }
}

/// Takes the same time wherever they differ.
pub fn is_same(one: &[u8], other: &[u8]) -> bool {
    aws_lc_rs::constant_time::verify_slices_are_equal(one, other).is_ok()
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.is_named(hello.server_name()).then(|| self.key.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

/// The methods that rustls's two verifiers have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.check_signature(message, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Identity {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for Identity {
    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    verify_signatures!();
}

#[cfg(test)]
mod tests;
