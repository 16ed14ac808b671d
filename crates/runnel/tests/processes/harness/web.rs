//! Clusters with HTTP servers, and reading what those say.

use std::net::SocketAddr;

use runnel_bench::cluster::http_addresses;
pub use runnel_bench::cluster::web::{Response, request};

use super::Cluster;

/// With the address of each node's HTTP server.
pub fn watched_cluster(nodes: usize) -> (Cluster, Vec<SocketAddr>) {
    let cluster =
        Cluster::start_with(nodes, |options| options.http = http_addresses(&options.addresses).unwrap());
    let http = cluster.nodes().filter_map(|node| cluster.http(node)).collect();
    (cluster, http)
}

/// A request that must be answered with this status.
#[track_caller]
pub fn expect(
    status: u16,
    address: SocketAddr,
    route: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> Response {
    let response = request(address, route, headers, body).unwrap();
    assert_eq!(response.status, status, "{route} {headers:?}: {response:?}");
    response
}

/// The stable code in the body of a failure.
#[track_caller]
pub fn code(response: Response) -> String {
    serde_json::from_str::<serde_json::Value>(&response.body).unwrap()["code"].as_str().unwrap().into()
}

/// Its status and its word, or nothing if nobody listens.
pub fn probe(address: SocketAddr, path: &str) -> Option<(u16, String)> {
    let response = request(address, &format!("GET {path}"), &[], "").ok()?;
    Some((response.status, response.body.trim().to_owned()))
}

/// The series of some nodes, each with its labels as they are written.
pub struct Scrape(pub Vec<(String, f64)>);

impl Scrape {
    pub fn of(addresses: &[SocketAddr]) -> Scrape {
        let page = |&address| request(address, "GET /metrics", &[], "").unwrap().body;
        let pages: String = addresses.iter().map(page).collect();
        let series =
            pages.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
        Scrape(series.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect())
    }

    /// Over all nodes, and over all labels if it names none.
    #[track_caller]
    pub fn sum(&self, wanted: &str) -> f64 {
        let wanted = format!("runnel_{wanted}");
        let named =
            self.0.iter().filter(|(name, _)| *name == wanted || name.starts_with(&format!("{wanted}{{")));
        named
            .map(|&(_, value)| value)
            .reduce(|sum, value| sum + value)
            .unwrap_or_else(|| panic!("no {wanted}"))
    }
}
