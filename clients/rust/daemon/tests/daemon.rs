//! Daemon processes on the loopback interface.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nerova_core::codec::Writer;

const NODE_COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Daemon {
    process: Child,
    lines: Receiver<String>,
}

impl Daemon {
    fn start(directory: &Path, index: usize, addresses: &[SocketAddr]) -> Self {
        let data_directory = directory.join(index.to_string());
        fs::create_dir_all(&data_directory).unwrap();
        let peers: Vec<String> = addresses.iter().map(SocketAddr::to_string).collect();
        let mut process = Command::new(env!("CARGO_BIN_EXE_nerova-daemon"))
            .args(["--index", &index.to_string(), "--peers", &peers.join(",")])
            .arg("--genesis")
            .arg(directory.join("genesis"))
            .arg("--data-dir")
            .arg(data_directory)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let stdout = BufReader::new(process.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self { process, lines }
    }

    fn wait_for_line(&self, is_expected: impl Fn(&str) -> bool) -> String {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let timeout = deadline.saturating_duration_since(Instant::now());
            let line = self.lines.recv_timeout(timeout).expect("the expected report is missing");
            if is_expected(&line) {
                return line;
            }
        }
    }

    fn wait_for_height(&self, height: u64) -> String {
        self.wait_for_line(|line| line.starts_with(&format!("finalized height={height} value=")))
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Writes a genesis of equal stakes and no accounts into a new directory.
fn create_directory() -> PathBuf {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("daemon-{}", std::process::id()));
    fs::create_dir_all(&directory).unwrap();
    // chain_id, proposer_seed, timestamp and block_reward are 0.
    let mut genesis = vec![0; 25];
    genesis.put_count(NODE_COUNT);
    genesis.put_count(NODE_COUNT);
    for index in 0..NODE_COUNT {
        genesis.put_bytes(&[index as u8]);
        genesis.put_u64(10);
    }
    genesis.put_count(0);
    fs::write(directory.join("genesis"), genesis).unwrap();
    directory
}

#[test]
fn daemons_finalize_a_submission_and_a_restarted_daemon_catches_up() {
    let directory = create_directory();
    let listeners = [(); NODE_COUNT].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap());
    let mut daemons: Vec<Daemon> = (0..NODE_COUNT).map(|index| Daemon::start(&directory, index, &addresses)).collect();
    daemons[0].wait_for_height(1);

    // Sender "x", nonce 0, fee 0, no expiry, no memo, and one UNBOND of 0.
    let transaction = [&[1, b'x', 0, 0][..], &[0xFF; 8], &[0, 1, 3, 0]].concat();
    let mut frames = Vec::new();
    frames.put_u32(u32::MAX);
    frames.put_u32(transaction.len() as u32);
    frames.extend(transaction);
    frames.put_u32(65_537);
    let mut user = TcpStream::connect(addresses[0]).unwrap();
    user.set_read_timeout(Some(TIMEOUT)).unwrap();
    user.write_all(&frames).unwrap();
    assert_eq!(user.read(&mut [0]).unwrap(), 0, "an oversized frame must close the connection");
    // The detail holds five digests, then one result: UNKNOWN_SENDER.
    let has_result = |detail: &str| detail.get(160..) == Some("0102");
    let report =
        daemons[0].wait_for_line(|line| line.split_once("detail=").is_some_and(|(_, detail)| has_result(detail)));
    let height: u64 = report.split([' ', '=']).nth(2).unwrap().parse().unwrap();
    assert_eq!(daemons[3].wait_for_height(height), report);

    daemons.pop();
    daemons[0].wait_for_height(height + 3);
    let restarted = Daemon::start(&directory, 3, &addresses);
    assert_eq!(restarted.wait_for_height(height + 8), daemons[0].wait_for_height(height + 8));

    drop((daemons, restarted));
    fs::remove_dir_all(directory).unwrap();
}

#[test]
fn unknown_option_is_named_in_the_error() {
    let output = Command::new(env!("CARGO_BIN_EXE_nerova-daemon")).arg("--port").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("unknown option \"--port\""));
}
