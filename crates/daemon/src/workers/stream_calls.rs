//! Hands the calls about streams to the protocol. They have no deadline, and are not among the
//! [`Calls`](crate::workers::calls::Calls).

use moorings_ipc::{Failure, FailureKind, Notice, Outcome, check_published_name};
use moorings_protocol::{Misuse, published, streams::Call};

use crate::{
    failures,
    workers::{
        call_handler::CallHandler,
        calls::{CallKey, Waiting},
    },
};

impl CallHandler<'_> {
    pub fn on_stream_call(&mut self, key: CallKey, call: Call) -> Result<(), Misuse> {
        if let Call::Ask { request, .. } = &call {
            request.names().try_for_each(|name| check_published_name(name)).map_err(|_| Misuse)?;
        }
        self.names.streaming.call((self.host, &mut self.names.publications), key, call)?;
        self.pass_on_stream_replies();
        Ok(())
    }

    pub fn abandon_stream_call(&mut self, key: CallKey) {
        self.names.streaming.abandon((self.host, &mut self.names.publications), key);
        self.pass_on_stream_replies();
    }

    pub fn pass_on_stream_replies(&mut self) {
        while let Some(((worker, id), reply)) =
            self.names.streaming.poll_reply(self.host, &mut self.names.publications)
        {
            let answer = reply.map(|reply| Outcome::Stream(Box::new(reply))).map_err(explain);
            self.workers.notify(worker, &Notice::Done(id, answer));
        }
    }
}

fn explain(failure: published::Failure) -> Failure {
    let published::Failure::NotSaved(reason) = failure else {
        return failures::not_changed("the stream", failure);
    };
    // A caller could take `Unavailable` for a timeout, after which the request would go on.
    let Failure { kind, message } = failures::explain(reason, &Waiting::Peers(None));
    Failure::new(
        if kind == FailureKind::Unavailable { FailureKind::NotSaved } else { kind },
        message,
    )
}
