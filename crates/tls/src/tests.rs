use rustls::server::AlwaysResolvesServerRawPublicKeys;

use super::*;

fn endpoint(secret: &str) -> Endpoint {
    Endpoint::new(secret.as_bytes(), "test", 1)
}

/// The first error that either end meets.
fn shake_hands(dialer: &Endpoint, acceptor: &Endpoint) -> Result<(), Error> {
    let mut ends = [dialer.dial()?, acceptor.accept()?];
    while ends.iter().any(|end| end.is_handshaking()) {
        let mut bytes = Vec::new();
        ends[0].write_tls(&mut bytes).unwrap();
        assert_eq!(ends[1].read_tls(&mut &bytes[..]).unwrap(), bytes.len().max(1));
        ends[1].process_new_packets()?;
        ends.reverse();
    }
    Ok(())
}

/// Has overheard the name, believes the other end, and signs with a key of its own.
fn eavesdropper(member: &Endpoint, shown: &Endpoint) -> Endpoint {
    let own = endpoint("a guess").identity.key.key.clone();
    let key = Arc::new(CertifiedKey::new(shown.identity.key.cert.clone(), own));
    let (mut dialer, mut acceptor) = ((*member.dialer).clone(), (*member.acceptor).clone());
    dialer.client_auth_cert_resolver =
        Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone()));
    acceptor.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(key));
    Endpoint { dialer: dialer.into(), acceptor: acceptor.into(), identity: member.identity.clone() }
}

#[test]
fn only_the_same_secret_service_and_version_get_through() {
    let member = endpoint("the tide is out");
    assert_eq!(shake_hands(&endpoint("the tide is out"), &member), Ok(()));
    for other in [endpoint("the tide is in"), Endpoint::new(b"the tide is out", "other", 1)] {
        assert!(shake_hands(&other, &member).is_err() && shake_hands(&member, &other).is_err());
    }
    let newer = Endpoint::new(b"the tide is out", "test", 2);
    assert_eq!(shake_hands(&newer, &member), Err(Error::NoApplicationProtocol));
}

#[test]
fn knowing_the_name_and_the_public_key_is_not_enough_at_either_end() {
    let member = endpoint("the tide is out");
    for (shown, why) in [
        (&endpoint("a guess"), CertificateError::ApplicationVerificationFailure),
        (&member, CertificateError::BadSignature),
    ] {
        let impostor = eavesdropper(&member, shown);
        assert_eq!(shake_hands(&impostor, &member), Err(why.clone().into()));
        assert_eq!(shake_hands(&member, &impostor), Err(why.into()));
    }
}

#[test]
fn a_caller_without_the_name_hears_only_an_alert() {
    let (member, mut hello, mut answer) = (endpoint("the tide is out"), Vec::new(), Vec::new());
    endpoint("a guess").dial().unwrap().write_tls(&mut hello).unwrap();
    let mut caller = member.accept().unwrap();
    caller.read_tls(&mut &hello[..]).unwrap();
    assert!(caller.process_new_packets().is_err() && !member.was_named_by(&caller));
    caller.write_tls(&mut answer).unwrap();
    assert_eq!(answer, [21, 3, 3, 0, 2, 2, AlertDescription::AccessDenied.into()]);
}
