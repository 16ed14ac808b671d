//! A plain TCP load balancer. It gives each connection to the next node in turn, and checks nobody's health.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Where clients' packets come from.
pub const CLIENT_IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const BALANCER_IP: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));

/// Runs until the test's runtime ends, and returns its address.
pub async fn start(nodes: &[SocketAddr]) -> SocketAddr {
    let (listener, nodes) = (TcpListener::bind((BALANCER_IP, 0)).await.unwrap(), nodes.to_vec());
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, nodes));
    address
}

pub async fn serve(listener: TcpListener, nodes: Vec<SocketAddr>) {
    for node in nodes.into_iter().cycle() {
        tokio::spawn(forward(listener.accept().await.unwrap().0, node));
    }
}

async fn forward(mut client: TcpStream, node: SocketAddr) -> std::io::Result<(u64, u64)> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((BALANCER_IP, 0).into())?;
    let mut node = socket.connect(node).await?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut client, &mut node).await
}
