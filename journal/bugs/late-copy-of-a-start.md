# A late copy of a start cost a campaign its turn

Date: 2027-01-10

`test_open_campaigns_take_turns_on_one_executor` failed once on a loaded machine: another campaign got the first unit. Alone, it passed 8 of 8.

The admin's client sends a write to the next coordinator after 0.5 s. Under load, both coordinators then save `CampaignStarted`, and the
slower copy can arrive after later campaigns have started. The reducer put the campaign at the end of the queue for each copy.
Delaying the first coordinator's `save_build` gives the same symptom every time. The log of the original failure is gone, so this is the
one path found that gives it, not a proof that it was taken.

Only the first copy now takes a turn. The test that failed is unchanged.
