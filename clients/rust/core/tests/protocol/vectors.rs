//! The shared test vectors in `spec/vectors/`.

use nerova_core::Node;
use nerova_core::block::Block;
use nerova_core::codec::{Id, Reader, Writer, decode_exact};
use nerova_core::genesis::Genesis;
use nerova_core::hash::{hash, hash64};
use nerova_core::ledger::Ledger;
use nerova_core::message::{BLOCKS, Header, Message, STATUS};
use nerova_core::storage::{FILE_COUNT, SNAPSHOT_FILES};
use nerova_core::transaction::Transaction;
use nerova_core::validators::ValidatorSet;

use crate::fixtures::{Effect, RecordingHost};

/// Returns the fields of each record.
fn read_records(file_name: &str) -> Vec<Vec<String>> {
    let path = format!("{}/../../../spec/vectors/{file_name}", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(&path).unwrap_or_else(|error| panic!("cannot read {path}: {error}"));
    let lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let records: Vec<_> = lines.map(|line| line.split(' ').map(String::from).collect()).collect();
    assert!(!records.is_empty(), "{path} has no records");
    records
}

fn parse_hex(field: &str) -> Vec<u8> {
    let digits = field.trim_matches('-');
    (0..digits.len()).step_by(2).map(|offset| u8::from_str_radix(&digits[offset..offset + 2], 16).unwrap()).collect()
}

fn parse_id(field: &str) -> Id {
    decode_exact(&parse_hex(field), Reader::read_id).unwrap()
}

fn parse_integer(field: &str) -> u64 {
    field.parse().unwrap()
}

fn parse_integers(field: &str) -> Vec<u64> {
    field.split(',').map(parse_integer).collect()
}

#[test]
fn hashes_match() {
    for record in read_records("hash.txt") {
        assert_eq!(hash(parse_integer(&record[0]), &parse_hex(&record[1])), parse_id(&record[2]), "{record:?}");
    }
}

#[test]
fn varints_match() {
    for record in read_records("varint.txt") {
        let (data, expected) = (parse_hex(&record[0]), record[1].parse().ok());
        assert_eq!(decode_exact(&data, Reader::read_varint), expected, "{record:?}");
        if let Some(value) = expected {
            let mut encoded = Vec::new();
            encoded.put_varint(value);
            assert_eq!(encoded, data);
        }
    }
}

#[test]
fn signatures_match() {
    for record in read_records("signature.txt") {
        let key = hash64(parse_integer(&record[0]), &parse_hex(&record[1]));
        assert_eq!(key, parse_integer(&record[2]));
        let message = parse_hex(&record[3]);
        let (signed, signature) = message.split_last_chunk().unwrap();
        assert_eq!(hash64(key, signed), u64::from_le_bytes(*signature), "{record:?}");
    }
}

#[test]
fn decoding_verdicts_match() {
    for record in read_records("encoding.txt") {
        let data = parse_hex(&record[1]);
        let is_well_formed = match record[0].as_str() {
            "transaction" => Transaction::decode(&data).is_some(),
            "block" => Block::decode(&data).is_some(),
            "message" => Message::decode(&data).is_some(),
            other => panic!("unknown type {other}"),
        };
        assert_eq!(is_well_formed, record[2] == "ok", "{} {}", record[0], record[3]);
    }
}

#[test]
fn proposers_match() {
    for record in read_records("proposer.txt") {
        let powers = parse_integers(&record[1]);
        let mut encoded = vec![0];
        for (node, &power) in (0..).zip(&powers).filter(|&(_, &power)| power > 0) {
            encoded[0] += 1;
            encoded.push(node);
            encoded.put_u64(power);
        }
        let validators = decode_exact(&encoded, |reader| ValidatorSet::read(reader, powers.len())).unwrap();
        let [seed, height, round, expected] = [0, 2, 3, 4].map(|index| parse_integer(&record[index]));
        assert_eq!(u64::from(validators.select_proposer(seed, height, round as u32)), expected, "{record:?}");
    }
}

/// Consumes the node's effects: applies its file operations to `files` and returns its finalizations.
fn take_finalizations(node: &mut Node<RecordingHost>, files: &mut [Vec<u8>; FILE_COUNT]) -> Vec<Effect> {
    let mut finalizations = Vec::new();
    for effect in node.host.effects.drain(..) {
        match effect {
            Effect::File(file, operation) => operation.apply_to(&mut files[file]),
            Effect::Finalize { .. } => finalizations.push(effect),
            _ => {}
        }
    }
    finalizations
}

/// Delivers one chain in `BLOCKS` messages, optionally with a restart before every block.
fn check_chain(records: &[Vec<String>], restarts: bool) {
    let (name, encoded_genesis) = (&records[0][1], parse_hex(&records[0][2]));
    let genesis = Genesis::decode(&encoded_genesis).unwrap();
    assert_eq!(genesis.id, parse_id(&records[0][3]), "{name}");
    assert_eq!(Ledger::new(&genesis, 0).validators.powers, parse_integers(&records[0][4]), "{name}");

    let start_node = |files: &_| Node::start(RecordingHost::default(), 0, &encoded_genesis, files).unwrap();
    let mut files = Default::default();
    let mut node = start_node(&files);
    let mut expected = Vec::new();
    for (record, height) in records[1..].iter().zip(1..) {
        if restarts {
            node = start_node(&files);
            let repeated = take_finalizations(&mut node, &mut files);
            assert!(repeated.len() < 4 && expected.ends_with(&repeated), "{name}: restart at height {height}");
        }
        let mut message = Header { kind: BLOCKS, height, round: 0 }.begin_message(0);
        message.put_count(1);
        message.put_bytes(&parse_hex(&record[1]));
        message.extend(parse_hex(&record[2]));
        node.handle_message(1, &message);
        let (value, weights, detail) = (parse_hex(&record[3]), parse_integers(&record[4]), parse_hex(&record[5]));
        let finalization = Effect::Finalize { height, value, weights, detail };
        assert_eq!(take_finalizations(&mut node, &mut files), std::slice::from_ref(&finalization), "{name}");
        expected.push(finalization);
    }

    for file in SNAPSHOT_FILES {
        files[file].clear();
    }
    assert_eq!(take_finalizations(&mut start_node(&files), &mut files), expected, "{name}: restart without snapshots");

    node.handle_message(1, &Header { kind: STATUS, height: 1, round: 0 }.begin_message(0));
    let Some(Effect::Send(_, reply)) = node.host.effects.pop() else { panic!("{name}: no reply to STATUS") };
    let mut empty_files = Default::default();
    let mut lagging_node = start_node(&empty_files);
    lagging_node.handle_message(1, &reply);
    let caught_up = take_finalizations(&mut lagging_node, &mut empty_files);
    assert!(!caught_up.is_empty() && expected.starts_with(&caught_up), "{name}: catch-up");
}

#[test]
fn chains_match() {
    for chain in read_records("chains.txt").chunk_by(|_, next| next[0] == "block") {
        check_chain(chain, false);
        check_chain(chain, true);
    }
}
