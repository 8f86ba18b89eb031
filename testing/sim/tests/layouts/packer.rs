//! Tries every arrangement of copies on hosts. It shares nothing with the protocol's placing.

use rustc_hash::FxHashSet;

/// Whether each size can be on so many different hosts, which have these capacities.
pub fn fits(sizes: &[u64], copies: usize, capacities: &[u64]) -> bool {
    let mut sizes = sizes.to_vec();
    sizes.sort_unstable();
    Search { copies, hopeless: FxHashSet::default() }.place(&sizes, capacities.to_vec())
}

struct Search {
    copies: usize,
    /// How many sizes were left, and the hosts' rooms in order.
    hopeless: FxHashSet<(usize, Vec<u64>)>,
}

impl Search {
    /// The largest first.
    fn place(&mut self, sizes: &[u64], mut rooms: Vec<u64>) -> bool {
        let Some((&size, rest)) = sizes.split_last() else { return true };
        rooms.sort_unstable_by(|one, other| other.cmp(one));
        let total: u64 = sizes.iter().sum();
        let usable = rooms.iter().filter(|room| **room >= sizes[0]).map(|room| total.min(*room));
        if total * self.copies as u64 > usable.sum()
            || !self.hopeless.insert((sizes.len(), rooms.clone()))
        {
            return false;
        }
        let (copies, roomy) = (self.copies, rooms.iter().filter(|room| **room >= size).count());
        (0..1u32 << roomy).filter(|hosts| hosts.count_ones() as usize == copies).any(|hosts| {
            let left = |(host, room): (usize, &u64)| room - size * u64::from(hosts >> host & 1);
            self.place(rest, rooms.iter().enumerate().map(left).collect())
        })
    }
}

#[test]
fn it_finds_what_the_greedy_way_misses_and_refuses_what_only_adds_up() {
    assert!(fits(&[3, 3, 2, 2, 2], 1, &[6, 6]));
    assert!(fits(&[6, 19, 8, 8], 2, &[25, 37, 26]));
    assert!(!fits(&[4, 4, 4], 1, &[6, 6]));
    assert!(!fits(&[5], 2, &[20, 4]));
}
