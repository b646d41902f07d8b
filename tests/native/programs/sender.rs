//! As sender.c, with the receiver's index as a parameter.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

mod network {
    #[inline(never)]
    pub fn send_message(socket: &std::net::UdpSocket, node: usize, data: &[u8]) -> bool {
        socket.send_to(data, (format!("10.0.0.{}", node + 1), 7000)).is_ok()
    }
}

fn main() {
    let numbers: Vec<u8> = std::env::args().skip(1).map(|text| text.parse().unwrap()).collect();
    let socket = UdpSocket::bind("0.0.0.0:7000").unwrap();
    for height in 1..128 {
        let note = [0x08, height, 0x10, numbers[0] + 1, 0x1A, 2, b'h', b'i'];
        for node in (0..numbers[1]).filter(|&node| node != numbers[0]) {
            assert!(network::send_message(&socket, node.into(), &note));
        }
        let end = Instant::now() + Duration::from_millis(100);
        let mut buffer = [0; 256];
        while socket.set_read_timeout(Some(end.saturating_duration_since(Instant::now()))).is_ok() {
            if let Ok((size, SocketAddr::V4(source))) = socket.recv_from(&mut buffer) {
                let text: String = buffer[..size].iter().map(|byte| format!("{byte:02x}")).collect();
                println!("from {}: {text}", source.ip().octets()[3] - 1);
            }
        }
        println!("height={height} value=v");
    }
}
