//! The keyed hash that stands in for signatures.

use async_trait::async_trait;
use malachite_signing::{Error, VerificationResult, Verifier};
use malachite_types::{ValidatorProof, VoteExtensionScope};

use crate::context::{Address, Context, KeyedHash, Proposal, Vote};
use crate::wire;

type Verdict = Result<VerificationResult, Error>;

fn compute_signature(mut unsigned: Vec<u8>, key: Address) -> u64 {
    unsigned.resize(32, 0);
    unsigned.as_chunks().0.iter().fold(u64::from(key.0) + 1, |state, word| {
        let mixed = state.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ u64::from_le_bytes(*word);
        let state = mixed.wrapping_mul(0xBF58_476D_1CE4_E5B9);
        state ^ state >> 32
    })
}

pub fn sign_vote(vote: &Vote, key: Address) -> u64 {
    compute_signature(wire::encode_unsigned_vote(vote), key)
}

pub fn sign_proposal(proposal: &Proposal, key: Address) -> u64 {
    compute_signature(wire::encode_unsigned_proposal(proposal), key)
}

/// Malachite's `VerifierExt` verifies certificates on top of this.
#[async_trait]
impl Verifier<Context> for KeyedHash {
    async fn verify_signed_vote(&self, vote: &Vote, signature: &u64, key: &Address) -> Verdict {
        Ok(VerificationResult::from_bool(sign_vote(vote, *key) == *signature))
    }

    async fn verify_signed_proposal(&self, proposal: &Proposal, signature: &u64, key: &Address) -> Verdict {
        Ok(VerificationResult::from_bool(sign_proposal(proposal, *key) == *signature))
    }

    async fn verify_signed_vote_extension(
        &self,
        _: &VoteExtensionScope<Context>,
        _: &(),
        _: &u64,
        _: &Address,
    ) -> Verdict {
        Ok(VerificationResult::Invalid)
    }

    async fn verify_validator_proof(&self, _: &ValidatorProof<Context>) -> Verdict {
        Ok(VerificationResult::Invalid)
    }
}
