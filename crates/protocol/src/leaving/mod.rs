//! A host's leaving, by a stop or a drain: what it waits for, and when it gives up. It stands beside the host.
//!
//! | | waits for | and if that stands still |
//! | --- | --- | --- |
//! | a stop | its mail, and an heir for each group | ends all the same |
//! | a drain | the mail so far, a view in which no group names it, and the mail again | is [undone](Leaving::undo) |

pub(crate) mod handover;

use std::{collections::BTreeSet, time::Duration};

use crate::{CallId, Change, Host, LastCopies, NodeId, SentMail, Time, View};

/// How much longer a stop waits for a copy that began in time but has got no further than an earlier one.
const FINISH_COPY_WITHIN: Duration = Duration::from_secs(600);
/// A drain's mail and copies may stand still for `expel_after` and this, by when a silent host holds up neither.
const BEYOND_EXPULSION: Duration = Duration::from_secs(10);
/// Longer than a silent host stays a member by default, so that only a lasting wall ends a drain.
pub const WITHOUT_TARGETS_FOR: Duration = Duration::from_secs(45);

pub struct Leaving {
    stage: Stage,
    /// The member that is being drained, and whether its groups have moved.
    drained: (Option<NodeId>, bool),
    pub patience: Duration,
    left: usize,
    advanced_at: Time,
    /// A copy is in time if it begins within `patience` of this: the last advance, or fault that broke one off.
    tries_from: Time,
    had_targets_at: Time,
}

enum Stage {
    Stop,
    /// Those that messages wait for. Each has a time limit of its own.
    Puts(Option<BTreeSet<(u32, CallId)>>),
    Mail(SentMail),
    Groups,
    Undo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Wait(Left),
    /// The driver gives up. But groups may only be waiting for a leader, so it first looks for a cause.
    Stalled(Left),
    /// No group names it any more, so it can give up its vote. It goes on to wait for its mail.
    Moved,
    Undone,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Left {
    Mail,
    /// At most so many values would end with a host that stops.
    Values(usize),
    Groups,
    /// Too few other hosts are staying, or too few of those can be reached.
    Hosts,
    Targets,
}

impl Leaving {
    pub fn stop(patience: Duration, now: Time) -> Self {
        let (stage, drained) = (Stage::Stop, (None, false));
        Self {
            stage,
            drained,
            patience,
            left: 0,
            advanced_at: now,
            tries_from: now,
            had_targets_at: now,
        }
    }

    pub fn drain(me: NodeId, view: &View, now: Time) -> Self {
        let stop = Self::stop(view.expel_after + BEYOND_EXPULSION, now);
        Self { stage: Stage::Puts(None), drained: (Some(me), false), ..stop }
    }

    /// A later order may only shorten a stop.
    pub fn hurry(&mut self, patience: Duration, now: Time) {
        if patience < self.patience {
            (self.patience, self.advanced_at) = (patience, now);
        }
    }

    /// Call it several times a second, with how many of a drain's [`targets`] can't take copies now. It gives
    /// nothing once that membership has ended.
    pub fn advance(&mut self, host: &mut Host, unreachable: usize, now: Time) -> Option<Next> {
        let (Some(me), has_moved) = self.drained else {
            let copies = host.hand_over().err().unwrap_or_default();
            return Some(match (copies.values, host.undelivered_mail()) {
                (0, 0) => Next::Done,
                (0, mail) => self.wait(Left::Mail, mail, copies, now),
                (values, mail) => self.wait(Left::Values(values), mail, copies, now),
            });
        };
        let node = host.node().filter(|node| node.id() == me)?;
        let (view, none) = (node.view().clone(), LastCopies::default());
        let groups = view.groups.values().filter(|group| group.names(me)).count();
        let spare = targets(&view, me).count().checked_sub(view.copies);
        if spare.is_some_and(|spare| unreachable <= spare) || !matches!(self.stage, Stage::Groups) {
            self.had_targets_at = now;
        }
        let (stage, next) = match &mut self.stage {
            Stage::Undo if view.is_staying(me) => return Some(Next::Undone),
            Stage::Puts(_) | Stage::Mail(_) | Stage::Groups if spare.is_none() && !has_moved => {
                return Some(Next::Stalled(Left::Hosts));
            }
            Stage::Groups | Stage::Undo if groups == 0 && !view.is_staying(me) => {
                self.drained.1 = true;
                (Stage::Puts(None), Next::Moved)
            }
            Stage::Groups if self.had_targets_at + WITHOUT_TARGETS_FOR <= now => {
                return Some(Next::Stalled(Left::Targets));
            }
            Stage::Groups => return Some(self.wait(Left::Groups, groups, none, now)),
            Stage::Stop | Stage::Undo => return Some(Next::Wait(Left::Groups)),
            Stage::Puts(awaited) => {
                if !awaited.get_or_insert(node.sent_puts()).is_disjoint(&node.sent_puts()) {
                    return Some(Next::Wait(Left::Mail));
                }
                (Stage::Mail(host.sent_mail()), Next::Wait(Left::Mail))
            }
            Stage::Mail(sent) => match (host.has_delivered(sent), has_moved) {
                (false, _) => {
                    return Some(self.wait(Left::Mail, host.undelivered_mail(), none, now));
                }
                (true, true) => return Some(Next::Done),
                // Only now, since a put fails once its group has moved.
                (true, false) => {
                    host.order(Change::Drain(me));
                    (Stage::Groups, Next::Wait(Left::Groups))
                }
            },
        };
        (self.stage, self.left, self.advanced_at) = (stage, usize::MAX, now);
        Some(next)
    }

    /// For a drain that has not moved. Otherwise its host would take no more puts, even if the order has yet
    /// to land. It may still turn out to have finished.
    pub fn undo(&mut self, host: &mut Host) {
        if let (Some(me), false) = self.drained
            && !matches!(self.stage, Stage::Undo)
        {
            host.withdraw(&Change::Drain(me));
            host.order(Change::Undrain(me));
            self.stage = Stage::Undo;
        }
    }

    /// `count` should fall to zero. A drain's workers go on sending, so there only a new low is an advance.
    fn wait(&mut self, what: Left, count: usize, copies: LastCopies, now: Time) -> Next {
        if count < self.left || copies.has_advanced {
            (self.advanced_at, self.tries_from) = (now, now);
        } else if copies.is_interrupted {
            self.tries_from = now;
        }
        self.left = if self.drained.0.is_some() { self.left.min(count) } else { count };
        let is_under_way =
            copies.copying_since.is_some_and(|at| at <= self.tries_from + self.patience);
        let extra = if is_under_way { FINISH_COPY_WITHIN } else { Duration::ZERO };
        let may_wait = !self.patience.is_zero() && now < self.advanced_at + self.patience + extra;
        if may_wait { Next::Wait(what) } else { Next::Stalled(what) }
    }
}

/// The members that could take a drained host's copies.
pub fn targets(view: &View, me: NodeId) -> impl Iterator<Item = NodeId> {
    view.members.keys().copied().filter(move |node| *node != me && view.is_staying(*node))
}
