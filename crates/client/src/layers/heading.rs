//! What each message of a team says of the call that sent it, and which of those can't be.
//!
//! A team's own calls and all its plans' runs have one series of numbers, so one number means one call on every rank.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    /// How many calls came before it.
    pub number: u64,
    /// How many of those were the team's own, and not runs.
    pub own_calls: u64,
    /// For a run, the number of the call that made its plan.
    pub plan: Option<u64>,
    /// The program's own number for the call.
    pub step: Option<i64>,
}

impl Heading {
    /// A message's body. The heading comes last, with its length, so that it can be read while the message is still
    /// set aside and starts with its handles.
    pub fn seal(&self, word: impl Serialize) -> Vec<u8> {
        let mut body = postcard::to_stdvec(&word).expect("it is plain data");
        let start = body.len();
        postcard::to_io(self, &mut body).expect("it is plain data, and a Vec has room");
        body.push((body.len() - start) as u8);
        body
    }

    pub fn of(body: &[u8]) -> Option<Self> {
        let (length, rest) = body.split_last()?;
        postcard::from_bytes(&rest[rest.len().checked_sub(usize::from(*length))?..]).ok()
    }

    pub fn is_of_the_same_call(&self, other: &Self) -> bool {
        (self.number, self.own_calls, self.plan) == (other.number, other.own_calls, other.plan)
    }

    /// Whether a rank in this call may have such a message still unread, if all ranks make the same calls.
    ///
    /// Ranks that wait for each other in a circle always fail this somewhere. Each has written to the one that it waits
    /// for, which must then be in an earlier call. Only rank 0, in a team's own call, waits without writing. If a rank
    /// has passed that call by, the circle leads from it to one that is still in the call, and `own_calls` shows that.
    pub fn allows(&self, unread: &Self) -> bool {
        let own_calls = self.own_calls + u64::from(self.plan.is_none());
        self.is_of_the_same_call(unread)
            || unread.number > self.number && unread.own_calls >= own_calls
    }
}
