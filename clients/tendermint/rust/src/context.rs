//! The types that Malachite is generic over.

use std::convert::Infallible;
use std::fmt;
use std::sync::{Arc, Mutex};

use malachite_types::{self as types, LinearTimeouts, NilOrVal, Round, SignedExtension, VoteType};

macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number!(
    /// A node's index, which is also its public key.
    Address(u8)
);
define_number!(Height(u64));
define_number!(
    /// A block and its id: the proposer's index, a defect code, and a nonce.
    Value(u64)
);

impl types::Address for Address {}

impl types::Height for Height {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0 + count)
    }
    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }
    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl types::Value for Value {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl types::ProposalPart<Context> for Value {
    fn is_first(&self) -> bool {
        true
    }
    fn is_last(&self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Validator {
    address: Address,
    power: u64,
}

impl types::Validator<Context> for Validator {
    fn address(&self) -> &Address {
        &self.address
    }
    fn public_key(&self) -> &Address {
        &self.address
    }
    fn voting_power(&self) -> u64 {
        self.power
    }
}

/// The nodes that have power, in order of address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet {
    validators: Arc<[Validator]>,
    total_power: u64,
}

impl ValidatorSet {
    pub fn new(powers: &[u64]) -> Self {
        let nodes = (0..).zip(powers).map(|(index, &power)| Validator { address: Address(index), power });
        Self { validators: nodes.filter(|node| node.power > 0).collect(), total_power: powers.iter().sum() }
    }

    /// Whether `value` has no defect, and a validator as its proposer.
    pub fn is_valid_value(&self, value: Value) -> bool {
        let [proposer, defect, ..] = value.0.to_le_bytes();
        defect == 0 && types::ValidatorSet::get_by_address(self, &Address(proposer)).is_some()
    }
}

impl types::ValidatorSet<Context> for ValidatorSet {
    fn count(&self) -> usize {
        self.validators.len()
    }
    fn total_voting_power(&self) -> u64 {
        self.total_power
    }
    fn get_by_address(&self, address: &Address) -> Option<&Validator> {
        self.get_by_index(self.validators.binary_search_by_key(address, |validator| validator.address).ok()?)
    }
    fn get_by_index(&self, index: usize) -> Option<&Validator> {
        self.validators.get(index)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub height: Height,
    pub round: Round,
    pub signer: Address,
    pub value: Value,
    pub valid_round: Round,
}

impl types::Proposal<Context> for Proposal {
    fn height(&self) -> Height {
        self.height
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &Value {
        &self.value
    }
    fn take_value(self) -> Value {
        self.value
    }
    fn pol_round(&self) -> Round {
        self.valid_round
    }
    fn validator_address(&self) -> &Address {
        &self.signer
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub vote_type: VoteType,
    pub height: Height,
    pub round: Round,
    pub signer: Address,
    pub value: NilOrVal<Value>,
}

impl types::Vote<Context> for Vote {
    fn height(&self) -> Height {
        self.height
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &NilOrVal<Value> {
        &self.value
    }
    fn take_value(self) -> NilOrVal<Value> {
        self.value
    }
    fn vote_type(&self) -> VoteType {
        self.vote_type
    }
    fn validator_address(&self) -> &Address {
        &self.signer
    }
    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }
    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }
    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyedHash;

/// Only Malachite's network codecs call these functions.
impl types::SigningScheme for KeyedHash {
    type DecodingError = Infallible;
    type Signature = u64;
    type PublicKey = Address;
    type PrivateKey = Address;

    fn decode_signature(_: &[u8]) -> Result<u64, Infallible> {
        unimplemented!()
    }
    fn encode_signature(_: &u64) -> Vec<u8> {
        unimplemented!()
    }
    fn decode_public_key(_: &[u8]) -> Result<Address, Infallible> {
        unimplemented!()
    }
    fn encode_public_key(_: &Address) -> Vec<u8> {
        unimplemented!()
    }
}

/// CometBFT's proposer rotation, computed as far as it is needed.
#[derive(Default)]
struct Rotation {
    priorities: Vec<i64>,
    proposers: Vec<u8>,
}

impl Rotation {
    /// `ValidatorSet.IncrementProposerPriority(1)`.
    fn add_proposer(&mut self, set: &ValidatorSet) {
        let (priorities, total_power) = (&mut self.priorities, set.total_power as i64);
        priorities.resize(set.validators.len(), 0);
        let spread = priorities.iter().max().unwrap() - priorities.iter().min().unwrap();
        let ratio = ((spread + 2 * total_power - 1) / (2 * total_power)).max(1);
        priorities.iter_mut().for_each(|priority| *priority /= ratio);
        let average = priorities.iter().sum::<i64>().div_euclid(priorities.len() as i64);
        for (priority, validator) in priorities.iter_mut().zip(set.validators.iter()) {
            *priority += validator.power as i64 - average;
        }
        let proposer = (0..priorities.len()).min_by_key(|&index| -priorities[index]).unwrap();
        priorities[proposer] -= total_power;
        self.proposers.push(proposer as u8);
    }
}

#[derive(Clone)]
pub struct Context {
    rotation_offset: usize,
    rotation: Arc<Mutex<Rotation>>,
}

impl Context {
    pub fn new(rotation_offset: usize) -> Self {
        Self { rotation_offset, rotation: Arc::default() }
    }
}

impl types::Context for Context {
    type Address = Address;
    type Height = Height;
    type ProposalPart = Value;
    type Proposal = Proposal;
    type Validator = Validator;
    type ValidatorSet = ValidatorSet;
    type Timeouts = LinearTimeouts;
    type Value = Value;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = KeyedHash;

    fn select_proposer<'a>(&self, set: &'a ValidatorSet, height: Height, round: Round) -> &'a Validator {
        let index = self.rotation_offset + (height.0 as i64 - 1 + round.as_i64()) as usize;
        let mut rotation = self.rotation.lock().unwrap();
        while rotation.proposers.len() <= index {
            rotation.add_proposer(set);
        }
        &set.validators[usize::from(rotation.proposers[index])]
    }

    fn new_proposal(
        &self,
        height: Height,
        round: Round,
        value: Value,
        valid_round: Round,
        signer: Address,
    ) -> Proposal {
        Proposal { height, round, signer, value, valid_round }
    }

    fn new_prevote(&self, height: Height, round: Round, value: NilOrVal<Value>, signer: Address) -> Vote {
        Vote { vote_type: VoteType::Prevote, height, round, signer, value }
    }

    fn new_precommit(&self, height: Height, round: Round, value: NilOrVal<Value>, signer: Address) -> Vote {
        Vote { vote_type: VoteType::Precommit, height, round, signer, value }
    }
}
