//! How much memory this process may have.

use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The machine's memory, or the least limit of a control group that we are in.
pub fn limit_bytes() -> Result<u64, sysinfo::Error> {
    let (mut system, us) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[us]), false, ProcessRefreshKind::nothing());
    let groups = system.process(us).and_then(|process| process.cgroup_limits());
    Ok(groups.map_or(system.total_memory(), |limits| limits.total_memory))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_limit_is_in_bytes_and_within_the_machine() {
        let machine = rustix::system::sysinfo();
        let machine_bytes = machine.totalram * u64::from(machine.mem_unit);
        assert!((256 << 20..=machine_bytes).contains(&super::limit_bytes().unwrap()));
    }
}
