//! The connections of a salvage, which need the secret but no identity.

use std::{thread, time::Duration};

use moorings_transport::Event;

use crate::harness::{Host, MIB, value};

const LIMIT: Duration = Duration::from_secs(20);

#[test_fork::test]
fn nodes_with_no_identity_give_tables_and_values() {
    for [asker, keeper] in [[1, 2].map(Host::new), [1, 2].map(Host::encrypting)] {
        let ((id, bytes), address) = (value(1, 3 * MIB), keeper.peer().address);
        keeper.publish(id, &bytes);
        [&asker, &keeper].iter().for_each(|it| it.transport.set_identity(None));
        let mut pulled = vec![0; bytes.len()];
        assert!(asker.transport.open_store(&address).unwrap().pull(id, 0, &mut pulled).unwrap());
        assert!(pulled == bytes);
        let asking = thread::spawn(move || asker.transport.ask_for_tables(&[address], b"?", LIMIT));
        let Event::TableWanted { answer, .. } = keeper.event() else { panic!("another event") };
        answer.send(b"names".into());
        assert_eq!(asking.join().unwrap(), [Some(b"names".to_vec())]);
    }
}

#[test_fork::test]
fn a_node_with_another_secret_or_encryption_gets_neither() {
    let keeper = Host::encrypting(1);
    let strangers = [&b""[..], b"the tide is in"].map(|it| Host::start(2, "127.0.0.1:0", it));
    let plain = Host::new(3);
    let pairs = strangers.iter().map(|it| (it, &plain, "secret"));
    for (asker, keeper, cause) in pairs.chain([(&plain, &keeper, "--encrypt-values")]) {
        let address = keeper.peer().address;
        let refusal = asker.transport.open_store(&address).err().expect("it was let in");
        assert!(refusal.to_string().contains(cause), "{refusal}");
        assert_eq!(asker.transport.ask_for_tables(&[address], b"?", LIMIT), [None]);
        assert!(keeper.events.try_recv().is_err());
    }
}

#[test_fork::test]
fn a_table_may_be_longer_than_any_one_answer() {
    let [asker, keeper] = [1, 2].map(Host::new);
    let (names, address) = (value(1, 65 * MIB + 1).1, keeper.peer().address);
    let asking = thread::spawn(move || asker.transport.ask_for_tables(&[address], b"?", LIMIT));
    let Event::TableWanted { answer, .. } = keeper.event() else { panic!("another event") };
    answer.send(names.to_vec());
    assert!(asking.join().unwrap() == [Some(names.to_vec())]);
}
