# Where a campaign's time goes on 1,000 machines

Date: 2027-01-10

## The question

The brief's campaign runs on 1,000 machines. On 32 cores, only simulated workers reach that number. They have no compilation, no build
downloads, no network and no real triage, and an earlier run with 100 to 493 real workers had slow coordinators that nobody explained.
So one machine cannot say how long a real campaign takes on a real fleet beside its limit, which phase has the long tail, and what the
workers wait for. That decides what to make faster first. The run needs 1,000 machines, but only one core on each, and a few minutes.
