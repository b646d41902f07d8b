//! The command line.

use std::net::SocketAddrV4;
use std::path::PathBuf;

const USAGE: &str = "usage: nerova-daemon --index INDEX --genesis FILE --data-dir DIRECTORY --peers ADDRESS:PORT,...";

pub struct Arguments {
    pub index: usize,
    pub genesis_path: PathBuf,
    pub data_directory: PathBuf,
    pub peers: Vec<SocketAddrV4>,
}

impl Arguments {
    pub fn parse(mut words: impl Iterator<Item = String>) -> Result<Self, String> {
        let (mut index, mut genesis_path, mut data_directory, mut peers) = (None, None, None, None);
        while let Some(option) = words.next() {
            let slot = match option.as_str() {
                "--index" => &mut index,
                "--genesis" => &mut genesis_path,
                "--data-dir" => &mut data_directory,
                "--peers" => &mut peers,
                _ => return Err(format!("unknown option {option:?}\n{USAGE}")),
            };
            *slot = Some(words.next().ok_or_else(|| format!("{option} needs a value\n{USAGE}"))?);
        }
        let require_value =
            |value: Option<String>, option| value.ok_or_else(|| format!("{option} is missing\n{USAGE}"));
        let index = require_value(index, "--index")?;
        let arguments = Self {
            index: index.parse().map_err(|error| format!("--index {index:?}: {error}"))?,
            genesis_path: require_value(genesis_path, "--genesis")?.into(),
            data_directory: require_value(data_directory, "--data-dir")?.into(),
            peers: require_value(peers, "--peers")?
                .split(',')
                .map(|peer| peer.parse().map_err(|error| format!("--peers entry {peer:?}: {error}")))
                .collect::<Result<_, _>>()?,
        };
        if arguments.index >= arguments.peers.len() {
            return Err(format!("--index {index} is out of range for {} --peers entries", arguments.peers.len()));
        }
        Ok(arguments)
    }
}
