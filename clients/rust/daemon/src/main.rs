//! The native daemon of `spec/abi.md`.

mod arguments;
mod host;
mod network;

use std::error::Error;
use std::process::ExitCode;
use std::sync::Arc;

use nerova_core::genesis::Genesis;
use nerova_core::{Host, Node, StartError};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use arguments::Arguments;
use host::{SystemHost, open_files};
use network::{Input, PeerQueue, accept_connections, maintain_connection};

const WORKER_THREAD_COUNT: usize = 2;
const INPUT_QUEUE_CAPACITY: usize = 1024;

fn main() -> ExitCode {
    match run_daemon() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("nerova-daemon: {error}");
            ExitCode::FAILURE
        }
    }
}

fn run_daemon() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse(std::env::args().skip(1))?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
    // The node runs on the main thread, so its blocking syncs never stall the workers' connections.
    runtime.block_on(run_node(arguments))
}

async fn run_node(arguments: Arguments) -> Result<(), Box<dyn Error>> {
    let Arguments { index, genesis_path, data_directory, peers } = arguments;
    let genesis = std::fs::read(&genesis_path).map_err(|error| format!("--genesis {genesis_path:?}: {error}"))?;
    let node_count = Genesis::decode(&genesis).ok_or(StartError::InvalidGenesis)?.nodes.len();
    if peers.len() != node_count {
        return Err(format!("--peers has {} entries, but the genesis has {node_count} nodes", peers.len()).into());
    }
    // Binding first stops a second instance of this node before it touches the files.
    let address = peers[index];
    let listener = TcpListener::bind(address).await.map_err(|error| format!("cannot listen on {address}: {error}"))?;
    let (files, contents) =
        open_files(&data_directory).map_err(|error| format!("--data-dir {data_directory:?}: {error}"))?;

    let (input_sender, inputs) = mpsc::channel(INPUT_QUEUE_CAPACITY);
    tokio::spawn(accept_connections(listener, node_count, input_sender));
    let peer_queues = peers.iter().enumerate().map(|(peer, &address)| {
        (peer != index).then(|| {
            let queue = Arc::new(PeerQueue::default());
            tokio::spawn(maintain_connection(index as u32, address, Arc::clone(&queue)));
            queue
        })
    });

    let node = Node::start(SystemHost::new(files, peer_queues.collect()), index, &genesis, &contents)?;
    drop(contents);
    handle_inputs(node, inputs).await;
    Ok(())
}

async fn handle_inputs(mut node: Node<SystemHost>, mut inputs: mpsc::Receiver<Input>) {
    loop {
        let input = match node.host.find_next_timer() {
            // Expired timers come first, so a stream of messages cannot starve them.
            Some((timer_id, deadline)) if deadline <= Instant::now() => {
                node.host.cancel_timer(timer_id);
                node.handle_timer(timer_id);
                continue;
            }
            Some((_, deadline)) => match timeout_at(deadline, inputs.recv()).await {
                Ok(input) => input,
                Err(_) => continue,
            },
            None => inputs.recv().await,
        };
        match input {
            Some(Input::Message { peer, message }) => node.handle_message(peer, &message),
            Some(Input::Submission(transaction)) => node.submit_transaction(&transaction),
            None => return,
        }
    }
}
