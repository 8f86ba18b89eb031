//! The same checks on both backends, and then those that suit only one.
//! They need a real etcd, which `scripts/install-etcd` provides.

mod conformance;
mod etcd;
mod file;
mod racing;
mod servers;

macro_rules! on_both_backends {
    ($($module:ident::$check:ident),* $(,)?) => {$(
        mod $check {
            #[test]
            fn file() {
                let dir = tempfile::tempdir().unwrap();
                crate::$module::$check(&crate::file::url(dir.path()));
            }

            #[test]
            fn etcd() {
                crate::$module::$check(&crate::servers::Etcd::start(1).url());
            }
        }
    )*};
}

on_both_backends!(
    conformance::swap_compares_values,
    conformance::a_turn_ends_when_another_writes,
    conformance::odd_names_stay_apart,
    conformance::large_values_and_folders_come_back_whole,
    conformance::list_misses_no_key_that_is_being_rewritten,
    conformance::one_of_many_claims_wins,
    conformance::a_sealed_record_is_believed_only_whole_and_where_it_was_made,
    racing::paused_and_killed_writers_neither_block_nor_corrupt,
);

#[test]
fn bad_urls_say_what_to_write() {
    let urls = ["", "/tmp/x", "file://x", "http://a:1", "etcd://", "etcd://a", "etcd://a:1,"];
    let more = ["etcd://a:99999", "etcd://me@a:1", "etcd://a:1?history=0", "etcd://a:1?x=1"];
    for url in urls.into_iter().chain(more) {
        let error = moorings_registry::Registry::open(url, None).expect_err(url).to_string();
        assert!(error.contains("file:///") && error.contains("etcd://HOST:2379"), "{error}");
    }
    moorings_registry::Registry::open("etcd://[::1]:1,nowhere.invalid:2/a/b?history=all", None)
        .unwrap();
}

#[test]
#[ignore = "not a test, but the body of the processes that the racing tests start"]
fn racing_writer() {
    racing::write_if_child();
}
