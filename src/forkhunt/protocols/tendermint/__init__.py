"""The consensus cores of CometBFT and Malachite in one cluster (docs/tendermint.md)."""
