//! The OpenAPI description. It is written by hand, and the tests here hold it against the code beside it.

use axum::http::header;
use axum::response::IntoResponse;

const DESCRIPTION: &str = include_str!("openapi.json");

/// It is the same on every node, so anyone may have it.
pub async fn describe() -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json"), (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], DESCRIPTION)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use serde_json::Value;

    use super::*;
    use crate::streams::METHODS;

    fn description() -> Value {
        serde_json::from_str(DESCRIPTION).unwrap()
    }

    fn code_in(folder: &Path) -> String {
        let read = |path: &Path| match path.extension() {
            None => code_in(path),
            Some(_) if path.file_stem() == Some("openapi".as_ref()) => String::new(),
            Some(_) => std::fs::read_to_string(path).unwrap(),
        };
        std::fs::read_dir(folder).unwrap().map(|entry| read(&entry.unwrap().path())).collect()
    }

    /// The string literals in the crate that follow one of these.
    fn literals(openings: &[&str]) -> BTreeSet<String> {
        let code = code_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
        let after =
            |opening| code.split(&format!("{opening}\"")).skip(1).map(str::to_owned).collect::<Vec<_>>();
        openings.iter().flat_map(after).map(|rest| rest.split('"').next().unwrap().into()).collect()
    }

    fn keys(object: &Value) -> impl Iterator<Item = String> {
        object.as_object().unwrap().keys().cloned()
    }

    /// Those of single operations, and the shared ones.
    fn parameters(place: &str) -> Vec<Value> {
        let description = description();
        let operations =
            description["paths"].as_object().unwrap().values().flat_map(|path| [&path["get"], &path["post"]]);
        let own = operations.filter_map(|operation| operation["parameters"].as_array()).flatten();
        let components = &description["components"];
        let shared =
            ["parameters", "securitySchemes"].map(|kind| components[kind].as_object().unwrap().values());
        own.chain(shared.into_iter().flatten())
            .filter(|parameter| parameter["in"] == place)
            .cloned()
            .collect()
    }

    fn names(place: &str) -> BTreeSet<String> {
        parameters(place).iter().map(|parameter| parameter["name"].as_str().unwrap().to_lowercase()).collect()
    }

    #[test]
    fn it_has_the_routers_paths_and_methods() {
        let shape = |path: String| {
            path.split('/')
                .map(|part| if part.starts_with('{') { "{}" } else { part })
                .collect::<Vec<_>>()
                .join("/")
        };
        let paths = &description()["paths"];
        let routed = literals(&["route("]).into_iter().filter(|path| path.starts_with("/v1/"));
        assert_eq!(keys(paths).map(shape).collect::<BTreeSet<_>>(), routed.map(shape).collect());
        for path in keys(paths).filter(|path| path.contains('{')) {
            let described = keys(&paths[&path]).filter(|key| key != "summary" && key != "parameters");
            let described: BTreeSet<_> = described.chain(["options".into()]).collect();
            assert_eq!(described, METHODS.split(", ").map(str::to_lowercase).collect(), "{path}");
        }
    }

    #[test]
    fn it_has_the_parameters_and_the_calls_that_the_code_looks_at() {
        assert_eq!(names("query"), literals(&[".parameter(", ".flag(", "only(&parameters, "]));
        let calls = parameters("query").into_iter().filter(|parameter| parameter["name"] == "call");
        let calls = calls.flat_map(|call| call["schema"]["enum"].as_array().unwrap().clone());
        let known = crate::streams::extensions::CALLS.map(|(name, ..)| name.to_owned());
        assert_eq!(
            calls.map(|call| call.as_str().unwrap().to_owned()).collect::<BTreeSet<_>>(),
            known.into()
        );
    }

    #[test]
    fn it_has_the_protocols_headers() {
        let answered: Vec<_> = keys(&description()["components"]["headers"]).collect();
        let mut described = names("header");
        described.extend(answered.iter().map(|name| name.to_lowercase()));
        described.retain(|name| !["etag", "if-match", "if-none-match", "location"].contains(&name.as_str()));
        assert_eq!(described, literals(&["HeaderName::from_static("]));
    }
}
