# Where the time goes

## The question for separate machines

On one machine the full load fills 30 of 32 cores, so most of an exchange's wait is the queue for a core, which Tidewater's 60 hosts would not share.
**With a machine for each host, which phase of an exchange is furthest from its limit, and why are the last ones last?** One machine can't say.
The smallest cluster that answers it is the brief's own: 60 machines, with 1,000 workers.
