//! Generates `docs/reference/cli.md` from the help texts.

use clap::{Arg, Args, Command, CommandFactory};
use clap_markdown::{MarkdownOptions, help_markdown_command_custom};

use crate::calls::Connection;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/cli.md");
/// The page is written by hand up to this line.
const MARKER: &str =
    "<!-- The rest is generated: UPDATE_EXPECT=1 cargo test --workspace --bin runnel reference -->\n";

/// The library leaves out environment variables.
fn with_variable(arg: Arg) -> Arg {
    let Some(variable) = arg.get_env() else { return arg };
    let help = format!("{} (`{}`)", arg.get_help().unwrap(), variable.display());
    arg.help(help)
}

fn without_common_options(command: Command) -> Command {
    let is_common = |arg: &Arg| arg.get_help_heading() == Some("Common options");
    command
        .mut_args(|arg| if is_common(&arg) { arg.hide(true) } else { with_variable(arg) })
        .mut_subcommands(without_common_options)
}

/// What the library writes after its title, without labels and with each option on one line.
fn markdown(command: &Command) -> String {
    let options = MarkdownOptions::new().show_footer(false).show_table_of_contents(false);
    let page = help_markdown_command_custom(command, &options);
    let paragraphs = page[page.find("## ").unwrap()..].split("\n\n").map(|text| text.trim_matches('\n'));
    let kept: Vec<_> = paragraphs.filter(|text| !text.is_empty() && !text.starts_with("######")).collect();
    kept.join("\n\n").replace("\n\n  Default value", ". Default").replace("\n\n  Possible values", ". One of")
}

#[test]
fn the_reference_of_commands_is_current() {
    let common = markdown(&Connection::augment_args(Command::new("runnel")).mut_args(with_variable));
    let common = &common[common.find("* `").unwrap()..];
    let exit = format!("```text\n{}\n```", crate::exit::HELP);
    let commands = markdown(&without_common_options(crate::Command::command().after_help(exit)));

    let page = std::fs::read_to_string(PAGE).unwrap();
    let (preface, _) = page.split_once(MARKER).unwrap();
    expect_test::expect_file![PAGE].assert_eq(&format!("{preface}{MARKER}\n{common}\n\n{commands}\n"));
}
