//! `Voter` on turmoil. Prints the number of delivered messages.
//!
//! Usage: peer HEIGHTS LATENCY_MS JITTER_MS TICK_MS unicast|multicast

use std::cell::Cell;
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::time::Duration;

use turmoil::net::UdpSocket;
use voting::{HOST_COUNT, VOTE_SIZE, Voter};

const PORT: u16 = 7000;
const GROUP: Ipv4Addr = Ipv4Addr::new(239, 0, 0, 1);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

async fn run_host(targets: Vec<IpAddr>, heights: u64, delivery_count: Rc<Cell<u64>>) -> turmoil::Result {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, PORT)).await?;
    socket.join_multicast_v4(GROUP, Ipv4Addr::UNSPECIFIED)?;
    socket.set_multicast_loop_v4(false)?;
    // Every host must have joined the group before the first vote.
    tokio::time::sleep(Duration::from_millis(200)).await;
    let mut voter = Voter::new();
    let mut buffer = [0; VOTE_SIZE];
    while voter.get_finalized_height() < heights {
        let vote = voter.create_vote();
        for &target in &targets {
            socket.try_send_to(&vote, (target, PORT))?;
        }
        while !voter.advance_phase() {
            socket.recv_from(&mut buffer).await?;
            voter.count_vote(&buffer);
            delivery_count.set(delivery_count.get() + 1);
        }
    }
    Ok(())
}

fn main() -> turmoil::Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [heights, latency_ms, jitter_ms, tick_ms, mode] = &arguments[..] else {
        return Err("expected HEIGHTS LATENCY_MS JITTER_MS TICK_MS unicast|multicast".into());
    };
    let latency = Duration::from_millis(latency_ms.parse()?);
    let mut simulation = turmoil::Builder::new()
        .simulation_duration(Duration::MAX)
        .tick_duration(Duration::from_millis(tick_ms.parse()?))
        .min_message_latency(latency)
        .max_message_latency(latency + Duration::from_millis(jitter_ms.parse()?))
        .udp_capacity(4 * HOST_COUNT)
        .rng_seed(1)
        .build();
    let addresses: Vec<IpAddr> = (0..HOST_COUNT).map(|index| simulation.lookup(format!("host-{index}"))).collect();
    let delivery_count = Rc::new(Cell::new(0));
    for &address in &addresses {
        let targets = match mode.as_str() {
            "multicast" => vec![GROUP.into()],
            _ => addresses.iter().copied().filter(|&peer| peer != address).collect(),
        };
        simulation.client(address, run_host(targets, heights.parse()?, delivery_count.clone()));
    }
    simulation.run()?;
    println!("{}", delivery_count.get());
    Ok(())
}
