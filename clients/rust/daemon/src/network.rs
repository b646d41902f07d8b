//! TCP connections: one reader task per accepted connection, and one writer task per peer.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddrV4;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nerova_core::message::MAX_MESSAGE_LENGTH;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

const USER_INDEX: u32 = u32::MAX;
const PEER_QUEUE_CAPACITY: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(150);

pub enum Input {
    Message { peer: u16, message: Vec<u8> },
    Submission(Vec<u8>),
}

pub async fn accept_connections(listener: TcpListener, node_count: usize, inputs: mpsc::Sender<Input>) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                tokio::spawn(read_connection(stream, node_count, inputs.clone()));
            }
            // The process may be out of file descriptors, so an immediate retry would spin.
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

/// Returning closes the connection.
async fn read_connection(stream: TcpStream, node_count: usize, inputs: mpsc::Sender<Input>) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    let sender_index = reader.read_u32_le().await?;
    if sender_index != USER_INDEX && sender_index as usize >= node_count {
        return Ok(());
    }
    loop {
        let length = reader.read_u32_le().await? as usize;
        if length > MAX_MESSAGE_LENGTH {
            return Ok(());
        }
        let mut payload = vec![0; length];
        reader.read_exact(&mut payload).await?;
        let input = match sender_index {
            USER_INDEX => Input::Submission(payload),
            peer => Input::Message { peer: peer as u16, message: payload },
        };
        inputs.send(input).await.map_err(io::Error::other)?;
    }
}

/// The messages that wait for one peer's writer task.
#[derive(Default)]
pub struct PeerQueue {
    messages: Mutex<VecDeque<Arc<[u8]>>>,
    message_added: Notify,
}

impl PeerQueue {
    /// Never waits for the peer: a full queue drops its oldest message.
    pub fn push_message(&self, message: Arc<[u8]>) {
        let mut messages = self.lock_messages();
        if messages.len() == PEER_QUEUE_CAPACITY {
            messages.pop_front();
        }
        messages.push_back(message);
        drop(messages);
        self.message_added.notify_one();
    }

    /// Moves every queued message into `frames`, so that one write sends them all.
    fn drain_messages(&self, frames: &mut Vec<u8>) {
        for message in self.lock_messages().drain(..) {
            frames.extend_from_slice(&(message.len() as u32).to_le_bytes());
            frames.extend_from_slice(&message);
        }
    }

    fn lock_messages(&self) -> MutexGuard<'_, VecDeque<Arc<[u8]>>> {
        self.messages.lock().expect("no task panics while it holds the queue")
    }
}

pub async fn maintain_connection(own_index: u32, address: SocketAddrV4, queue: Arc<PeerQueue>) {
    loop {
        // Every error has the same remedy, and the protocol resends what a failed connection loses.
        let _ = write_connection(own_index, address, &queue).await;
        sleep(RETRY_DELAY).await;
    }
}

async fn write_connection(own_index: u32, address: SocketAddrV4, queue: &PeerQueue) -> io::Result<()> {
    let mut stream = TcpStream::connect(address).await?;
    // A connection to an unused port in the ephemeral range can reach itself, and would occupy the peer's port.
    if stream.local_addr()? == address.into() {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    stream.set_nodelay(true)?;
    let mut frames = own_index.to_le_bytes().to_vec();
    loop {
        queue.drain_messages(&mut frames);
        stream.write_all(&frames).await?;
        frames.clear();
        queue.message_added.notified().await;
    }
}
