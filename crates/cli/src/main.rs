use std::process::ExitCode;

fn main() -> ExitCode {
    ExitCode::from(spareline_cli::main(std::env::args_os()))
}
