//! Whatever bytes the decoder is given, it does not panic, and allocates only in proportion to them.

use std::time::Duration;

use moorings_protocol::{
    CallId, Content, Deposit, GroupId, Handle, Holder, ListUpdate, Message, NodeId, Opening,
    Parcel, Profile, Relay, Sequel, Term, TicketId, TicketOp, TicketPage, ValueId, ValuePage,
    WorkerId,
    wire::{self, Frame, MAX_BODY_LEN, Malformed, Short},
};
use proptest::{collection::vec, prelude::*, sample::Index};

const HEADER_LEN: usize = 12;

/// The widest item is 40 bytes in memory. A list may reserve one for each byte that is left to read.
const MEMORY_PER_BYTE: u64 = 64;

/// A header that passes both checks, written from the format's description.
fn header(length: usize, body: &[u8]) -> Vec<u8> {
    let length = (length as u32).to_le_bytes();
    let length_check = crc32fast::hash(&length).to_le_bytes();
    [&length[..], &length_check, &crc32fast::hash(body).to_le_bytes()].concat()
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&header(body.len(), body), body].concat()
}

fn encoded(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(frame, &mut bytes);
    bytes
}

/// Also checks the memory used, and that whatever is accepted can be sent on unchanged.
fn decode(bytes: &[u8]) -> Result<Option<(Frame, usize)>, Malformed> {
    let mut result = Ok(None);
    let memory = allocation_counter::measure(|| result = wire::decode(bytes)).bytes_max;
    assert!(memory <= MEMORY_PER_BYTE * bytes.len() as u64, "{memory} bytes for {bytes:?}");
    if let Ok(Some((frame, length))) = &result {
        assert!(*length <= bytes.len());
        assert_eq!(wire::decode(&encoded(frame)).unwrap().unwrap().0, *frame);
    }
    result
}

/// Small as often as large, so that varints of every length appear.
fn number() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..64u32).prop_map(|(number, shift)| number >> shift)
}

/// Any kind of message, with its lists filled from the numbers.
fn message(kind: usize, n: u64, list: &[u64]) -> Option<Message> {
    let value = |n: u64| ValueId::new(GroupId(n as u32 >> 8), n);
    let handle = |n: u64| Handle { value: value(n), size: n, is_body: n & 2 > 0 };
    let (small, call, ttl) = (n as u32, CallId(n), Some(Duration::from_nanos(n)));
    let ticket = TicketId { maker: WorkerId { node: NodeId(small), index: small }, serial: n };
    let (token, op, group) = (n, TicketOp::Save(ticket, Term::Open(ttl)), GroupId(small));
    let handles: Vec<_> = list.iter().map(|n| handle(*n)).collect();
    let parcel = |content| {
        Message::Parcel(Parcel { sender: small, receiver: 1, handles: handles[..].into(), content })
    };
    let letter = || {
        let content = Content::Body(b"tide"[..].into());
        Parcel { sender: small, receiver: 1, handles: [handle(n)][..].into(), content }
    };
    let update = ListUpdate {
        adds: list.iter().map(|n| (value(*n), Holder::Worker(*n as u32))).collect(),
        deletes: list.iter().map(|n| (value(*n), Holder::Ticket(small))).collect(),
        stand_ins: list.iter().map(|n| (value(*n), NodeId(small))).collect(),
        acknowledged: small,
        covered: list.to_vec(),
        hurried: true,
        is_partial: true,
    };
    let published = Term::Published(n.to_string().into());
    let term = |n: u64| if n.is_multiple_of(2) { Term::Open(ttl) } else { published.clone() };
    let entries = list.iter().map(|n| (value(*n), ticket, term(*n))).collect();
    let tickets = TicketPage { entries, has_more: n & 1 > 0 };
    let profile = Profile {
        address: n.to_string(),
        rack: None,
        token,
        store: n,
        seat: n,
        store_bytes: u64::MAX,
    };
    let messages = [
        parcel(Content::Body(list.iter().map(|n| *n as u8).collect::<Vec<_>>().into())),
        parcel(Content::Probe(call)),
        parcel(Content::Ticket { call, ticket, ttl }),
        parcel(Content::Cancel { call, ticket }),
        parcel(Content::Withdraw(ticket)),
        parcel(Content::Outcome(call)),
        Message::Receipt { sender: small, call },
        Message::Withdrawn { receiver: small, ticket },
        Message::Bounced { sender: small, receiver: 1 },
        Message::Congested { receiver: small, congested: true },
        Message::Deferred { sender: small, receiver: 1, deferred: true },
        Message::Gone { worker: small },
        Message::Inquire { worker: small },
        Message::AwaitEntry(n),
        Message::Applied(n),
        Message::ListUpdate(update),
        Message::NextTickets((value(n), ticket)),
        Message::Tickets { after: (value(n), ticket), page: tickets.clone() },
        Message::Inventory {
            group,
            puts: vec![handle(n)],
            page: ValuePage {
                values: handles.clone(),
                lost: handles.clone(),
                sequel: Sequel::Tickets(tickets),
            },
        },
        Message::NextValues(value(n)),
        Message::Values {
            after: value(n),
            puts: vec![handle(n)],
            page: ValuePage {
                values: handles.clone(),
                lost: Vec::new(),
                sequel: Sequel::ValuesAfter(value(n)),
            },
        },
        Message::Synced(group),
        Message::NoRoomForInventory(group),
        Message::Crawls(group),
        Message::Keep(handle(n)),
        Message::Kept(value(n)),
        Message::Lacks(value(n)),
        Message::Forgo(value(n)),
        Message::Forgone(value(n)),
        Message::NoRoom(value(n)),
        Message::FoundRoom(value(n)),
        Message::Missing { value: value(n), round: n },
        Message::MissingToo { value: value(n), round: n },
        Message::Lose(handle(n)),
        Message::IsLost(value(n)),
        Message::Lost(value(n)),
        Message::Pulling,
        Message::Progress(
            moorings_protocol::calls::progress::Word::Pulled { values: vec![value(n)], makers: 1 }
                .into(),
        ),
        Message::Free(value(n)),
        Message::Ask { token, op, handles: handles.clone() },
        Message::Ask { token, op: TicketOp::Check, handles: handles.clone() },
        Message::NoRoomForTicket { token },
        Message::Answer { token, are_there: n.is_multiple_of(2), lost: vec![value(n)] },
        Message::Mirror {
            group,
            op: TicketOp::End(ticket),
            values: list.iter().map(|n| value(*n)).collect(),
        },
        Message::Mirror { group, op: TicketOp::Nothing, values: Vec::new() },
        Message::Mirrored(group),
        Message::Expect(Handle { value: value(n), size: n, is_body: false }),
        Message::Unexpect(value(n)),
        Message::ShutOff(true),
        Message::AskShortage { round: n, silent: [NodeId(2)].into() },
        Message::Shortage { round: n, shortage: Default::default() },
        Message::Load(moorings_protocol::Load::Laden),
        Message::AskRoom,
        Message::Room(moorings_protocol::Occupancy { kept_bytes: n, ..Default::default() }),
        Message::Offer(moorings_protocol::Offer { group, bytes: n, below_share: n }),
        Message::MakeRoom(group),
        Message::Overdraw(group),
        Message::GiveWay(value(n)),
        Message::Shuffle(vec![(NodeId(small), n)]),
        Message::Yield(group),
        Message::Move { group, from: NodeId(2), to: NodeId(small) },
        Message::Inherits { group, is_heir: true },
        Message::Relay(Box::new(Relay::Deposit(Deposit {
            to: NodeId(small),
            token: n,
            handled: n,
            bytes: n,
            first: n,
            parcels: vec![letter()],
        }))),
        Message::Relay(Relay::Forward { from: NodeId(small), number: n, parcel: letter() }.into()),
        Message::Relay(Relay::Receipt { to: NodeId(1), token: n, serial: Some(n) }.into()),
        Message::Relay(Relay::Forwarded(NodeId(small)).into()),
        Message::Relay(Relay::Taken(NodeId(small)).into()),
        Message::Relay(Relay::Release(NodeId(small)).into()),
        Message::AskHeir,
        Message::Heir { groups: [value(n).group()].into(), progress: n },
        Message::Reported { barrier: n },
        Message::AllReported { barrier: n },
        Message::Aside(n.to_le_bytes().into()),
        Message::Probe,
        Message::Ahead(value(n), n.to_le_bytes()[..].into()),
        Message::OfferBody { body: handle(n), receiver: small },
        Message::BodyInLine(value(n), true),
        Message::HasBody(value(n)),
        Message::AnswerNow,
        Message::Opened(Opening { group, view: n, keepers: vec![(NodeId(small), profile)] }.into()),
        Message::AskOpened(group),
        Message::Hail,
        Message::Hailed,
        Message::Fetching { value: value(n), is_fed: n.is_multiple_of(2) },
        Message::Short(Short::Wanted { value: value(n), token: n }),
        Message::Short(Short::Given { value: value(n), token: n, bytes: b"tide"[..].into() }),
    ];
    messages.get(kind % (messages.len() + 1)).cloned()
}

fn frame() -> impl Strategy<Value = Frame> {
    (any::<usize>(), number(), number(), vec(number(), 0..12)).prop_map(|(kind, a, b, list)| {
        Frame { received: a, sent: b, view: a ^ b, message: message(kind, a, &list) }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_frame_comes_back_as_it_was_and_only_when_whole(frame in frame(), cut: Index, after: Vec<u8>) {
        let bytes = encoded(&frame);
        prop_assert_eq!(decode(&bytes[..cut.index(bytes.len())]), Ok(None));
        prop_assert_eq!(decode(&[&bytes[..], &after].concat()), Ok(Some((frame, bytes.len()))));
    }

    #[test]
    fn one_flipped_bit_is_an_error_at_once(frame in frame(), at: Index, bit in 0..8) {
        let mut bytes = encoded(&frame);
        *at.get_mut(&mut bytes) ^= 1u8 << bit;
        prop_assert_eq!(decode(&bytes), Err(Malformed));
    }

    #[test]
    fn random_bytes_do_no_harm(bytes in vec(any::<u8>(), 0..200)) {
        prop_assert!(!matches!(decode(&bytes), Ok(Some(_))));
    }

    #[test]
    fn random_bodies_with_good_checksums_do_no_harm(
        kind in 0..22u8,
        rest in vec(prop_oneof![0..3u8, any::<u8>()], 0..200),
    ) {
        prop_assert_ne!(decode(&framed(&[&[0, 1, 1, 1, kind], &rest[..]].concat())), Ok(None));
    }

    #[test]
    fn mutated_bodies_with_repaired_checksums_do_no_harm(
        frame in frame(),
        edits in vec((any::<Index>(), 0..3usize, vec(prop_oneof![Just(0xff), any::<u8>()], 0..10)), 1..4),
    ) {
        let mut body = encoded(&frame).split_off(HEADER_LEN);
        for (at, removed, inserted) in edits {
            let at = at.index(body.len() + 1);
            body.splice(at..body.len().min(at + removed), inserted);
        }
        prop_assert_ne!(decode(&framed(&body)), Ok(None));
    }
}

#[test]
fn a_list_that_claims_to_be_huge_is_an_error() {
    let mut body = encoded(&Frame {
        received: 0,
        sent: 1,
        view: 1,
        message: Some(Message::Mirror {
            group: GroupId(1),
            op: TicketOp::Check,
            values: Vec::new(),
        }),
    })
    .split_off(HEADER_LEN);
    assert_eq!(body.pop(), Some(0));
    body.extend([0xff, 0xff, 0xff, 0xff, 0x7f]);
    assert_eq!(decode(&framed(&body)), Err(Malformed));
}

#[test]
fn a_long_frame_takes_no_memory_before_it_arrives_and_too_long_a_one_is_an_error() {
    assert_eq!(decode(&header(MAX_BODY_LEN, &[])), Ok(None));
    assert_eq!(decode(&header(MAX_BODY_LEN + 1, &[])), Err(Malformed));
}

#[test]
fn a_million_stray_headers_never_leave_a_reader_waiting() {
    for length in 1..1u32 << 20 {
        let header = [&length.to_le_bytes()[..], b"any text"].concat();
        assert_eq!(wire::decode(&header), Err(Malformed), "{length}");
    }
}
