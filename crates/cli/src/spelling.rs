//! A node's settings as people type them. Each is understood, or refused with the cause.

use std::{
    env,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::builder::{PathBufValueParser, TypedValueParser};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

pub fn path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| moorings_ipc::path_as_typed(&path))
}

pub fn seconds(text: &str) -> Result<Duration> {
    let seconds = text.parse().ok().and_then(|number| Duration::try_from_secs_f64(number).ok());
    let seconds = seconds.context("give a number of seconds with no unit, such as 2.5")?;
    ensure!(seconds <= Duration::from_secs(86_400), "give at most a day");
    Ok(seconds)
}

pub fn store_size(text: &str) -> Result<ByteSize> {
    let size: ByteSize = text.parse().ok().context("give a size, such as 16GiB")?;
    // To Slurm, a bare number is megabytes.
    ensure!(
        size >= ByteSize::mib(1),
        "that is only {size}; give a unit, as in 16GiB, and at least 1MiB"
    );
    Ok(size)
}

/// One that others are to dial. Its name is looked up at each try.
pub fn address(text: &str) -> Result<String> {
    let (text, advice) = (text.trim(), "give HOST:PORT, such as node1:7400");
    ensure!(text.rfind('[').is_none_or(|at| at == 0), "write each host out, with no range");
    let (host, port) = text.rsplit_once(':').context(advice)?;
    let is_host = !host.is_empty() && !host.contains(['/', ' ']);
    ensure!(is_host && port.parse::<u16>().is_ok_and(|port| port > 0), advice);
    ensure!(
        !text.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified()),
        "a wildcard is only for --listen; give the address at which other hosts reach that node"
    );
    Ok(text.into())
}

/// On Debian a host's own name means 127.0.1.1 to it, where nobody who dials that name would arrive.
pub fn listen(text: &str) -> Result<SocketAddr> {
    let is_loopback = |address: &SocketAddr| address.ip().to_canonical().is_loopback();
    let found = text.to_socket_addrs().ok().and_then(|found| found.min_by_key(is_loopback));
    let advice = || format!("--listen {text}: give HOST:PORT, such as 127.0.0.1:7400");
    let (found, (host, port)) = found.zip(text.rsplit_once(':')).with_context(advice)?;
    let is_meant = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || host.to_lowercase().contains("localhost");
    ensure!(
        is_meant || !is_loopback(&found),
        "--listen {text}: on this host that name means loopback ({}), which no other host can \
         reach; give its address on the network, or 0.0.0.0:{port}, or for this machine alone \
         127.0.0.1:{port}",
        found.ip()
    );
    Ok(found)
}

/// `$MOORINGS_LOG`. By itself the filter takes an unknown level for a module, and logs nothing.
pub fn log_filter() -> Result<EnvFilter> {
    let text = env::var_os("MOORINGS_LOG").unwrap_or_default().to_string_lossy().to_lowercase();
    let parts = text.split(',').map(str::trim).filter(|part| !part.is_empty());
    let directives = parts.map(|part| match part.rsplit_once('=') {
        Some((module, level)) => Ok(format!("{}={}", module.trim(), log_level(level.trim())?)),
        None if part.starts_with("moorings") => Ok(part.into()),
        None => Ok(log_level(part)?.to_string()),
    });
    let builder = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    (directives.collect::<Result<Vec<_>>>())
        .and_then(|directives| Ok(builder.parse(directives.join(","))?))
        .with_context(|| format!("MOORINGS_LOG={text}"))
}

fn log_level(word: &str) -> Result<LevelFilter> {
    Ok(match word {
        "warning" => LevelFilter::WARN,
        "critical" | "fatal" => LevelFilter::ERROR,
        "none" => LevelFilter::OFF,
        _ => match word.parse() {
            Ok(level) => level,
            Err(_) => bail!("{word} is no level; give off, error, warn, info, debug or trace"),
        },
    })
}

/// Moorings' own folder in the one that this variable names, or else in the home directory.
pub fn users_folder(variable: &str, in_home: &str) -> Option<PathBuf> {
    let named = env::var_os(variable).map(PathBuf::from).filter(|path| path.is_absolute());
    Some(named.or_else(|| Some(env::home_dir()?.join(in_home)))?.join("moorings"))
}
