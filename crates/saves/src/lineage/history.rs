//! What a save, or a cluster, comes from. It is handed on by each save and load, so it means the same in
//! every directory, and whichever of the earlier saves are left.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};

/// A history forgets older clusters, unless they have a save in the directory.
const MOST_CLUSTERS: usize = 10_000;

/// Past this, names are cut short until there are no more.
const MOST_NAMES: usize = 256;
/// Ends a name that was cut short, and stands for any that begins so.
const ANY: char = '*';

/// For each cluster and prefix, a time. It stands for what that cluster saved under the prefix until then.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Times(BTreeMap<String, BTreeMap<String, u64>>);

impl Times {
    pub fn raise(&mut self, cluster: &str, prefix: &str, time_us: u64) {
        let known = self.0.entry(cluster.into()).or_default().entry(prefix.into()).or_default();
        *known = time_us.max(*known);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str, u64)> {
        self.0.iter().flat_map(|(cluster, times)| {
            times.iter().map(move |(prefix, time_us)| (&**cluster, &**prefix, *time_us))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those under which it stands for the save that the cluster made at that time.
    pub fn prefixes(&self, cluster: &str, time_us: u64) -> impl Iterator<Item = &str> {
        let times = self.0.get(cluster).into_iter().flatten();
        times.filter(move |(_, until)| time_us <= **until).map(|(prefix, _)| &**prefix)
    }

    fn longest_prefix(&self, cluster: &str, time_us: u64, name: &str) -> Option<usize> {
        self.prefixes(cluster, time_us).filter(|it| name.starts_with(it)).map(str::len).max()
    }

    fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a str, u64)> {
        self.iter().filter_map(|(cluster, own, time)| Some((cluster, narrower(own, prefix)?, time)))
    }
}

/// The prefix of the names that are under both, if there can be any.
pub(crate) fn narrower<'a>(one: &'a str, other: &'a str) -> Option<&'a str> {
    if one.starts_with(other) { Some(one) } else { other.starts_with(one).then_some(other) }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    /// A save is among its own.
    pub ancestors: Times,
    /// It takes their place in a load, but never had their names.
    pub passed_over: Times,
    /// Those that any ancestor had.
    pub names: BTreeSet<String>,
}

impl History {
    /// Whether it has taken the place of this name, or prefix, of a save.
    pub fn covers(&self, cluster: &str, time_us: u64, name: &str) -> bool {
        let has = |times: &Times| times.longest_prefix(cluster, time_us, name).is_some();
        has(&self.ancestors) || has(&self.passed_over)
    }

    /// The same, but as a descendant. A part of an ancestor may have been passed over.
    pub fn descends(&self, cluster: &str, time_us: u64, name: &str) -> bool {
        let ancestor = self.ancestors.longest_prefix(cluster, time_us, name);
        ancestor.is_some() && ancestor >= self.passed_over.longest_prefix(cluster, time_us, name)
    }

    /// Takes on what the other says of the names under the prefix.
    pub fn inherit(&mut self, other: &Self, prefix: &str) {
        for (cluster, prefix, time_us) in other.ancestors.under(prefix) {
            if other.descends(cluster, time_us, prefix) {
                self.ancestors.raise(cluster, prefix, time_us);
            }
        }
        for (cluster, prefix, time_us) in other.passed_over.under(prefix) {
            self.passed_over.raise(cluster, prefix, time_us);
        }
        self.names.extend(other.names_under(prefix));
    }

    /// Takes the other's place under the prefix, and so that of all whose place it took.
    pub fn pass_over(&mut self, other: &Self, prefix: &str) {
        for (cluster, prefix, time_us) in
            other.ancestors.under(prefix).chain(other.passed_over.under(prefix))
        {
            if !self.descends(cluster, time_us, prefix) {
                self.passed_over.raise(cluster, prefix, time_us);
            }
        }
    }

    pub fn comes_from(&self, cluster: &str) -> bool {
        self.ancestors.0.contains_key(cluster)
    }

    /// Whether it descends from a later save of that cluster's.
    pub fn comes_from_after(&self, cluster: &str, time_us: u64) -> bool {
        self.ancestors.prefixes(cluster, time_us.saturating_add(1)).next().is_some()
    }

    pub fn is_related_to(&self, other: &Self) -> bool {
        self.ancestors.0.keys().any(|cluster| other.comes_from(cluster))
    }

    pub fn names_under(&self, prefix: &str) -> impl Iterator<Item = String> {
        self.names.iter().filter_map(move |name| match name.strip_suffix(ANY) {
            Some(start) if prefix.starts_with(start) => Some(format!("{prefix}{ANY}")),
            _ => name.starts_with(prefix).then(|| name.clone()),
        })
    }

    /// Those that both may have had.
    pub fn names_in_common<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        let among = |one: &'a Self, other: &'a Self| {
            let starts = Vec::from_iter(other.names.iter().filter_map(|it| it.strip_suffix(ANY)));
            one.names.iter().filter(move |name| {
                other.names.contains(*name) || starts.iter().any(|it| name.starts_with(it))
            })
        };
        among(self, other).chain(among(other, self))
    }

    /// Keeps a long run's manifests from growing for ever.
    pub fn shorten(&mut self, is_needed: impl Fn(&str) -> bool) {
        for Times(times) in [&mut self.ancestors, &mut self.passed_over] {
            let mut all = Vec::from_iter(std::mem::take(times));
            all.sort_by_key(|(_, it)| Reverse(it.values().max().copied()));
            let old = all.split_off(MOST_CLUSTERS.min(all.len()));
            times.extend(old.into_iter().filter(|(cluster, _)| is_needed(cluster)).chain(all));
        }
        let mut length = self.names.iter().map(String::len).max().unwrap_or(0);
        let mut names = Vec::from_iter(std::mem::take(&mut self.names));
        while names.len() > MOST_NAMES {
            length -= 1;
            for name in names.iter_mut().filter(|it| it.len() > length) {
                name.truncate((0..=length).rfind(|at| name.is_char_boundary(*at)).unwrap_or(0));
                name.push(ANY);
            }
            names.dedup();
        }
        self.names = names.into_iter().collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_names(names: impl IntoIterator<Item = String>) -> History {
        History { names: names.into_iter().collect(), ..History::default() }
    }

    #[test]
    fn names_that_were_cut_short_still_stand_for_all_that_there_were() {
        let names = Vec::from_iter((0..3000).map(|it| format!("sjø/{it}/øy")));
        let mut history = of_names(names.clone());
        history.shorten(|_| false);
        assert!(history.names.len() <= MOST_NAMES);
        for name in names {
            assert!(history.names_under(&name).next().is_some());
            assert!(history.names_in_common(&of_names([name])).next().is_some());
        }
        assert!(history.names_under("sjø/mean").next().is_none());
    }

    #[test]
    fn the_oldest_clusters_are_forgotten_unless_they_are_needed() {
        let mut history = History::default();
        (0..MOST_CLUSTERS as u64 + 2)
            .for_each(|it| history.ancestors.raise(&it.to_string(), "", it));
        history.shorten(|cluster| cluster == "0");
        assert_eq!(["0", "1", "2"].map(|it| history.comes_from(it)), [true, false, true]);
    }
}
