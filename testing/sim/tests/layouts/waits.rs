//! How long a put waits on a host that is full of others' backups, by the simulator's clock.

use std::time::Duration;

use moorings_protocol::Settings;

use crate::{
    given,
    scene::{MB, Scene},
    seconds,
};

const CAPACITY: u64 = 64 * MB;

/// Every host has about 24 MB, of which half are backups. So none is laden.
fn evenly_filled(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, Settings::default(), &[given(CAPACITY); 6], 0);
    scene.boot(0..6);
    assert!((0..36).all(|put| scene.put(put % 6, 2 * MB, None, seconds(1))));
    scene
}

/// Bug 6433.
#[test]
fn backups_make_way_for_a_waiting_put_at_once() {
    for seed in 0..8 {
        let mut scene = evenly_filled(seed);
        let fullest = (0..6).max_by_key(|it| scene.cluster.used_bytes(*it)).unwrap();
        let (len, since) = (CAPACITY - scene.cluster.used_bytes(fullest) + MB, scene.cluster.now);
        let has_room =
            |it: &Scene| (it.cluster.used_bytes(fullest) + len <= CAPACITY).then_some(());
        let found = scene.wait_for_room_until(fullest, Duration::from_millis(500), has_room);
        assert!(found.is_some(), "seed {seed}: no room after {:?}", scene.cluster.now - since);
        assert!(scene.is_whole());
    }
}
