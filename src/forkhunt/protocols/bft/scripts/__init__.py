"""The `Scripting` role for protocols with a proposal, a prevote and a precommit in each round."""
