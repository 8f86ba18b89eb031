//! Tries every series of moves that copy a group before they free it. It shares nothing with the protocol's moves.

use rustc_hash::FxHashSet;

/// Whether such moves can give each group so many copies, with none leaving a group in one rack. Each host is its capacity and
/// its rack, and each group its size and a bit for each host that has it.
pub fn can_become_whole(hosts: &[(u64, Option<&str>)], groups: &[(u64, u32)], copies: u32) -> bool {
    let among = |bits: u32| (0..hosts.len()).filter(move |host| bits >> host & 1 == 1);
    let spans_racks = |bits| among(bits).any(|a| among(bits).any(|b| hosts[a].1 != hosts[b].1));
    let (mut seen, mut unexplored) = (FxHashSet::default(), vec![groups.to_vec()]);
    while let Some(groups) = unexplored.pop() {
        if groups.iter().all(|(_, bits)| bits.count_ones() >= copies) {
            return true;
        }
        let used = |host| {
            groups.iter().map(|(size, bits)| size * u64::from(bits >> host & 1_u32)).sum::<u64>()
        };
        for (group, &(size, bits)) in groups.iter().enumerate() {
            for to in among(!bits).filter(|to| used(*to) + size <= hosts[*to].0) {
                let moved = among(bits).map(|from| bits ^ 1 << from | 1 << to);
                let choices = match bits.count_ones() < copies {
                    true => vec![bits | 1 << to],
                    false => moved.filter(|it| spans_racks(*it) || !spans_racks(bits)).collect(),
                };
                for bits in choices {
                    let mut next = groups.clone();
                    next[group].1 = bits;
                    unexplored.extend(seen.insert(next.clone()).then_some(next));
                }
            }
        }
    }
    false
}

#[test]
fn it_finds_a_way_that_first_fills_a_host_and_none_where_two_groups_must_change_places() {
    let hosts = [(38, None), (27, None), (25, None)];
    assert!(can_become_whole(&hosts, &[(17, 0b001), (16, 0b110), (6, 0b101)], 2));
    let hosts = [(26, None), (30, None), (38, None)];
    assert!(!can_become_whole(&hosts, &[(14, 0b100), (18, 0b011), (9, 0b110)], 2));
}

#[test]
fn it_leaves_no_group_in_one_rack() {
    for (rack, expected) in [("west", false), ("east", true)] {
        let hosts = [(8, Some("west")), (8, Some("east")), (5, Some("west")), (5, Some(rack))];
        assert_eq!(can_become_whole(&hosts, &[(8, 0b0001), (5, 0b0110)], 2), expected);
    }
}
