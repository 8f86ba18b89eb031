//! The few fields of etcd's v3 API that we use, declared by hand so that builds need no `protoc`.
//! An optional field stands for a member of a `oneof`, which is the same on the wire.

use prost::Message;

/// A request, with the method that takes it and what comes back.
pub(super) trait Call: Message + Clone + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;
}

#[derive(Clone, Message)]
pub(super) struct Range {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    /// Empty to read `key` alone.
    #[prost(bytes, tag = 2)]
    pub range_end: Vec<u8>,
    /// The most keys to give, or 0 for all.
    #[prost(int64, tag = 3)]
    pub limit: i64,
}

impl Range {
    pub(super) fn one(key: Vec<u8>) -> Range {
        Range { key, range_end: Vec::new(), limit: 0 }
    }
}

impl Call for Range {
    const PATH: &str = "/etcdserverpb.KV/Range";
    type Response = RangeResponse;
}

#[derive(Message)]
pub(super) struct RangeResponse {
    #[prost(message, repeated, tag = 2)]
    pub kvs: Vec<KeyValue>,
    #[prost(bool, tag = 3)]
    pub more: bool,
}

#[derive(Message)]
pub(super) struct KeyValue {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
pub(super) struct Txn {
    #[prost(message, repeated, tag = 1)]
    compare: Vec<Equals>,
    #[prost(message, required, tag = 2)]
    success: Operation,
}

impl Txn {
    pub(super) fn swap(
        condition: Option<(Vec<u8>, Vec<u8>)>,
        key: Vec<u8>,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Txn {
        let mut compare = vec![Equals::new(key.clone(), expected)];
        compare.extend(condition.map(|(key, value)| Equals::new(key, Some(&value))));
        let success = match new {
            Some(value) => {
                Operation { put: Some(Put { key, value: value.to_vec() }), delete: None }
            }
            None => Operation { put: None, delete: Some(Delete { key }) },
        };
        Txn { compare, success }
    }
}

impl Call for Txn {
    const PATH: &str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;
}

#[derive(Clone, Message)]
struct Equals {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes, tag = 3)]
    key: Vec<u8>,
    #[prost(int64, optional, tag = 4)]
    version: Option<i64>,
    #[prost(bytes, optional, tag = 7)]
    value: Option<Vec<u8>>,
}

impl Equals {
    const VERSION: i32 = 0;
    const VALUE: i32 = 3;

    fn new(key: Vec<u8>, expected: Option<&[u8]>) -> Equals {
        // An absent key has version 0, and equals no value, not even the empty one.
        Equals {
            target: if expected.is_some() { Equals::VALUE } else { Equals::VERSION },
            key,
            version: expected.is_none().then_some(0),
            value: expected.map(<[u8]>::to_vec),
        }
    }
}

#[derive(Clone, Message)]
struct Operation {
    #[prost(message, optional, tag = 2)]
    put: Option<Put>,
    #[prost(message, optional, tag = 3)]
    delete: Option<Delete>,
}

#[derive(Clone, Message)]
struct Put {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

#[derive(Clone, Message)]
struct Delete {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
}

#[derive(Message)]
pub(super) struct TxnResponse {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
}

#[derive(Message)]
pub(super) struct Header {
    #[prost(uint64, tag = 3)]
    pub revision: u64,
}

#[derive(Clone, Message)]
pub(super) struct Compact {
    #[prost(uint64, tag = 1)]
    pub revision: u64,
}

impl Call for Compact {
    const PATH: &str = "/etcdserverpb.KV/Compact";
    type Response = ();
}
