//! What an operator can ask of the log, and what comes of it.

use moorings_protocol::table::Loss;

/// The most voters that a cluster can be founded with.
pub const MOST_VOTERS: usize = 9;
pub const DEFAULT_VOTERS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Founds a cluster, once it is sure that the join addresses have none. It takes 3 s.
    Init { voters: usize },
    /// Begins a new generation, if that is safe. It takes 3 s, and at most 13.
    Recover {
        /// The ids or addresses of nodes that are said to be gone. None of them may answer.
        without: Vec<String>,
        /// It takes that word for proof.
        is_forced: bool,
    },
    /// Ends the doubt that a recovery has left, and the uncertainty of the count of lost values.
    Accept,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Founded,
    Recovered(Loss),
    /// The table is not in doubt.
    Accepted,
}

/// Unless it says otherwise, nothing has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this node is carrying out another init or recover")]
    Busy,
    #[error("{0}")]
    Halted(crate::Halt),
    #[error("--voters must be from 1 to {MOST_VOTERS}")]
    VoterCount,
    #[error("this node is in a cluster already")]
    InCluster,
    #[error(
        "this node is in a cluster already, whose log has no leader; see `moorings recover --help`, \
         or to give up its values, stop every node before you start any"
    )]
    InLeaderlessCluster,
    #[error("the node at {0} is in a cluster already")]
    ClusterAt(String),
    #[error(
        "run init on the node with the first of the --join addresses, {0}; every node needs the \
         same list, even if it is in it"
    )]
    NotFirst(String),
    #[error("init is being run on the node at {0} too; give every node the same --join")]
    OtherInit(String),
    #[error(
        "the node at {0} has another --expel-after, --copies or --encrypt-values; give every node \
         the same"
    )]
    OtherSettings(String),
    #[error(
        "no answer from {}; init needs a node with this one's secret and version at every --join \
         address",
        .0.join(", ")
    )]
    NoAnswer(Vec<String>),
    #[error("this node is in no cluster yet")]
    NoCluster,
    #[error("the log has a leader with a quorum, so there is nothing to recover")]
    HasLeader,
    #[error("the cluster has no node or arbiter {0}")]
    Unknown(String),
    #[error("{0} answers, so it can't be left out")]
    Answers(String),
    #[error(
        "no answer from {names}, which may still be running and know of later changes. Bring them back; \
         or start their nodes again at the same addresses, which proves that they had ended; or, if \
         their machines were destroyed or rebooted, run `moorings recover --force --without {names}`",
        names = .0.join(",")
    )]
    Silent(Vec<String>),
    #[error(
        "no answer from {} either; bring them back, or make sure that they have ended and add them \
         to --without",
        .0.join(",")
    )]
    Unnamed(Vec<String>),
    #[error(
        "the log has been recovered before, on nodes that this one can't follow now; bring those \
         back, or make sure that they have all ended and add --force"
    )]
    Superseded,
    #[error(
        "no node of the cluster is left, and so none of its values; stop all the nodes that wait to \
         join it, start them again, and run `moorings init`"
    )]
    NoSurvivor,
    /// Only of a recovery that nobody asked for.
    #[error("too many voters are gone to be sure that nothing is lost")]
    NotWhole,
    #[error("the recovery was begun, but not finished; run it again. The cause: {0}")]
    Unfinished(Box<Refusal>),
    #[error("this node was paused, or could not catch up with the others in time")]
    TooSlow,
    #[error("another recovery is under way")]
    Overtaken,
    #[error("the log has no leader; the acceptance may yet take effect")]
    NoLeader,
}
