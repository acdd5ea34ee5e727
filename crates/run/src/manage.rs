//! `keelbox volume`: a tenant's own view of its volumes.

use crate::cli::LoginArgs;
use crate::volume;
use anyhow::{Result, ensure};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  export KEELBOX_SECRET=...
  keelbox volume list --address host-0.example.com:6379 --ca ca.pem --tenant acme
  keelbox volume delete scratch --yes --address host-0.example.com:6379 --ca ca.pem --tenant acme")]
pub enum VolumeCommand {
    /// Print the name of each volume
    List(LoginArgs),
    /// Delete a volume and all its files, and end the program that runs on it
    Delete {
        name: String,
        /// Confirm that its files are to be lost
        #[arg(long, required = true)]
        yes: bool,
        #[command(flatten)]
        login: LoginArgs,
    },
}

impl VolumeCommand {
    /// Gives the lines to print.
    pub fn run(&self) -> Result<Vec<String>> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            match self {
                Self::List(login) => Ok(volume::list(login.read()?).await?),
                Self::Delete { name, login, .. } => {
                    ensure!(volume::delete(login.read()?, name).await?, "there is no volume named {name:?}");
                    Ok(Vec::new())
                }
            }
        })
    }
}
