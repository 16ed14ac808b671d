//! The page's files, which are part of the binary. They hold nothing of any cluster, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../../page/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../../page/icon.svg")),
    ("/console/api.js", SCRIPT, include_str!("../../page/api.js")),
    ("/console/channel.js", SCRIPT, include_str!("../../page/channel.js")),
    ("/console/contact.js", SCRIPT, include_str!("../../page/contact.js")),
    ("/console/elements.js", SCRIPT, include_str!("../../page/elements.js")),
    ("/console/format.js", SCRIPT, include_str!("../../page/format.js")),
    ("/console/listing.js", SCRIPT, include_str!("../../page/listing.js")),
    ("/console/main.js", SCRIPT, include_str!("../../page/main.js")),
    ("/console/messages.js", SCRIPT, include_str!("../../page/messages.js")),
    ("/console/overview.js", SCRIPT, include_str!("../../page/overview.js")),
    ("/console/plot.js", SCRIPT, include_str!("../../page/plot.js")),
    ("/console/search.js", SCRIPT, include_str!("../../page/search.js")),
    ("/console/turns.js", SCRIPT, include_str!("../../page/turns.js")),
];

pub fn files() -> Router {
    FILES.iter().fold(Router::new(), |routes, &(path, kind, text)| {
        routes.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    })
}
