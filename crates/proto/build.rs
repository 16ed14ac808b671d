//! Generates the wire types from the `.proto` files, without needing `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = protox::compile(["runnel.proto", "cluster.proto"], ["proto"])?;
    prost_build::Config::new()
        .bytes(["."])
        .btree_map(["."])
        .type_attribute(".runnel.v1.Position", "#[derive(PartialOrd, Ord)]")
        .boxed(".runnel.v1.Call.kind.append")
        .boxed(".runnel.v1.Call.lease_condition")
        .boxed(".runnel.v1.Answer.kind.followed")
        .boxed(".runnel.v1.Event.kind.cluster_diff")
        .boxed(".runnel.v1.ChannelInfo.form")
        .compile_fds(files)?;
    Ok(())
}
