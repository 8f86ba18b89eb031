use std::sync::Barrier;
use std::thread;

use moorings_registry::{Error, MAX_NAME_BYTES, Registry, Sealed};

pub fn swap_compares_values(url: &str) {
    let registry = Registry::open(url, None).unwrap();
    let states = [None, Some(&b""[..]), Some(b"a"), Some(b"a\0\xff")];
    for key in ["view", "leases/7"] {
        for (current, expected) in states.iter().flat_map(|&a| states.map(|b| (a, b))) {
            for new in states {
                let before = registry.get(key).unwrap();
                assert!(registry.swap(key, before.as_deref(), current).unwrap());
                assert_eq!(registry.swap(key, expected, new).unwrap(), current == expected);
                let after = if current == expected { new } else { current };
                assert_eq!(registry.get(key).unwrap().as_deref(), after);
            }
        }
    }
}

pub fn a_turn_ends_when_another_writes(url: &str) {
    let registry = Registry::open(url, None).unwrap();
    let [first, idle] = [(); 2].map(|()| registry.in_turn("turn").unwrap());
    assert_eq!(registry.get("turn").unwrap(), None);
    assert!(first.swap("names/a", None, Some(b"a")).unwrap());
    assert!(!first.swap("names/a", None, Some(b"b")).unwrap());
    assert!(registry.in_turn("turn").unwrap().swap("names/a", Some(b"a"), None).unwrap());
    for late in [first, idle] {
        assert!(matches!(late.swap("names/a", None, Some(b"a")), Err(Error::Overtaken)));
    }
    assert_eq!(registry.get("names/a").unwrap(), None);
}

pub fn odd_names_stay_apart(url: &str) {
    let registry = Registry::open(url, None).unwrap();
    let short = ["", ".", "..", "../view", "/", "a", "A", "a/", "a/b", "a//b", "a%2Fb", "a.key"];
    let others = ["value", "a/value", "\0", "a\0b", " \n", "é", "e\u{301}", "ÿ", "\u{10ffff}"];
    let mut names: Vec<_> = short.into_iter().chain(others).map(String::from).collect();
    names.extend(["/".repeat(MAX_NAME_BYTES), "🌊".repeat(MAX_NAME_BYTES / 4)]);
    names.sort();

    for neighbour in ["view", "names", "name/s", "namesake/a"] {
        assert!(registry.swap(neighbour, None, Some(b"neighbour")).unwrap());
    }
    for name in &names {
        assert!(registry.swap(&format!("names/{name}"), None, Some(name.as_bytes())).unwrap());
    }
    let all: Vec<_> = names.iter().map(|name| (name.clone(), name.as_bytes().to_vec())).collect();
    assert_eq!(registry.list("names").unwrap(), all);
    for name in &names {
        assert!(registry.swap(&format!("names/{name}"), Some(name.as_bytes()), None).unwrap());
    }
    assert_eq!(registry.list("names").unwrap(), []);
    assert_eq!(registry.list("unused").unwrap(), []);
    assert_eq!(registry.get("view").unwrap().unwrap(), b"neighbour");

    for key in ["", "..", "../a", "/a", &format!("names/{}", "x".repeat(MAX_NAME_BYTES + 1))] {
        assert!(matches!(registry.get(key), Err(Error::Invalid(_))), "{key}");
    }
    assert!(matches!(registry.list(".."), Err(Error::Invalid(_))));
}

pub fn large_values_and_folders_come_back_whole(url: &str) {
    let registry = Registry::open(url, None).unwrap();
    let view: Vec<u8> = (0..500_000).map(|_| fastrand::u8(..)).collect();
    assert!(registry.swap("view", None, Some(&view)).unwrap());
    assert!(registry.swap("view", Some(&view), Some(&view[1..])).unwrap());
    assert!(registry.get("view").unwrap().unwrap() == view[1..]);

    let all: Vec<_> = (0..1000).map(|i| (format!("{i:04}"), view[i..i + 100].to_vec())).collect();
    for (name, value) in &all {
        assert!(registry.swap(&format!("names/{name}"), None, Some(value)).unwrap());
    }
    assert!(registry.list("names").unwrap() == all);
}

pub fn list_misses_no_key_that_is_being_rewritten(url: &str) {
    let registry = Registry::open(url, None).unwrap();
    // Long names, so that reading the directory takes several system calls.
    let keys: Vec<_> = (0..200).map(|i| format!("leases/{i:0200}")).collect();
    for key in &keys {
        assert!(registry.swap(key, None, Some(&[0])).unwrap());
    }
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for (round, key) in (0..5).flat_map(|round| keys.iter().map(move |key| (round, key))) {
                assert!(registry.swap(key, Some(&[round]), Some(&[round + 1])).unwrap());
            }
        });
        let mut before = registry.list("leases").unwrap();
        while !writer.is_finished() {
            let now = registry.list("leases").unwrap();
            assert_eq!(now.len(), keys.len());
            assert!(now.iter().zip(&before).all(|(now, before)| now.1 >= before.1));
            before = now;
        }
    });
}

pub fn one_of_many_claims_wins(url: &str) {
    let registry = Registry::open(url, None).unwrap();
    let start = Barrier::new(16);
    // Equal values too: a claimant must not take another's win for its own.
    let everyone_swaps = |expected: Option<&[u8]>, new: Option<&[u8]>| {
        let claim = || (start.wait(), registry.swap("names/a", expected, new).unwrap()).1;
        thread::scope(|scope| {
            let claims: Vec<_> = (0..16).map(|_| scope.spawn(claim)).collect();
            claims.into_iter().map(|claim| u32::from(claim.join().unwrap())).sum::<u32>()
        })
    };
    for _ in 0..30 {
        assert_eq!(everyone_swaps(None, Some(b"a")), 1);
        assert_eq!(everyone_swaps(Some(b"a"), Some(b"b")), 1);
        assert_eq!(everyone_swaps(Some(b"b"), None), 1);
    }
}

pub fn a_sealed_record_is_believed_only_whole_and_where_it_was_made(url: &str) {
    let raw = Registry::open(url, None).unwrap();
    let sealed = Sealed::new(raw.clone(), b"the secret").within("here");
    assert!(sealed.swap("names/a", None, Some(b"bc")).unwrap());
    let record = raw.get("names/a").unwrap().unwrap();
    let is_forged = |found| matches!(found, Err(Error::Forged(_)));

    assert!(is_forged(Sealed::new(raw.clone(), b"a guess").within("here").get("names/a")));
    assert!(is_forged(Sealed::new(raw.clone(), b"the secret").within("there").get("names/a")));
    let flipped = |at: usize| [&record[..at], &[record[at] ^ 1], &record[at + 1..]].concat();
    let altered = (0..record.len()).flat_map(|at| [flipped(at), record[..at].to_vec()]);
    let moved = [("names/b", record.clone()), ("names/ab", record[1..].to_vec())];
    assert!(sealed.swap("names/a", Some(b"bc"), None).unwrap());
    assert!(sealed.swap("names/kept", None, Some(b"")).unwrap());
    for (key, forgery) in altered.map(|forgery| ("names/a", forgery)).chain(moved) {
        assert!(raw.swap(key, None, Some(&forgery)).unwrap());
        assert!(is_forged(sealed.get(key)) && sealed.list("names").is_err());
        assert!(!sealed.swap(key, None, Some(b"new")).unwrap());
        assert_eq!(sealed.remove_forgeries_in("names").unwrap(), 1);
    }
    assert_eq!(sealed.list("names").unwrap(), [("kept".to_owned(), Vec::new())]);
}
