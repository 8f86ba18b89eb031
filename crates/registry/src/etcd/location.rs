//! An etcd's URL.

use std::num::NonZeroU64;

use http::uri::Authority;

const DEFAULT_PREFIX: &str = "moorings";
/// Five and a half minutes of 60 nodes' renewals.
const DEFAULT_HISTORY_REVISIONS: NonZeroU64 = NonZeroU64::new(20_000).unwrap();

/// What follows `etcd://`.
#[derive(Debug)]
pub(crate) struct Location {
    pub members: Vec<Authority>,
    /// Begins and ends with a slash.
    pub prefix: String,
    /// `None` never compacts.
    pub history_revisions: Option<NonZeroU64>,
}

impl Location {
    pub(crate) fn parse(text: &str) -> Option<Location> {
        let (text, history_revisions) = match text.split_once('?') {
            None => (text, Some(DEFAULT_HISTORY_REVISIONS)),
            Some((text, "history=all")) => (text, None),
            Some((text, query)) => (text, Some(query.strip_prefix("history=")?.parse().ok()?)),
        };
        let (members, path) = text.split_once('/').unwrap_or((text, ""));
        let members = members.split(',').map(parse_member).collect::<Option<_>>()?;
        let path = Some(path.trim_matches('/')).filter(|path| !path.is_empty());
        let prefix = format!("/{}/", path.unwrap_or(DEFAULT_PREFIX));
        Some(Location { members, prefix, history_revisions })
    }
}

fn parse_member(text: &str) -> Option<Authority> {
    let address: Authority = text.parse().ok()?;
    let is_host_and_port = !address.host().is_empty() && address.port().is_some();
    (is_host_and_port && !text.contains('@')).then_some(address)
}
