//! How much memory this process may have.

use std::{fs, path::Path};

/// The machine's memory, or the least limit of a control group that we are in.
pub fn limit_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = group_limits(&groups, Path::new("/sys/fs/cgroup"));
    limits.into_iter().fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}

fn group_limits(groups: &str, mounted_at: &Path) -> Vec<u64> {
    let mut limits = Vec::new();
    for line in groups.lines() {
        let (root, group, setting) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => (mounted_at.to_owned(), group, "memory.max"),
            [_, "memory", group] => (mounted_at.join("memory"), group, "memory.limit_in_bytes"),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = fs::read_to_string(root.join(group).join(setting)).unwrap_or_default();
            limits.extend(limit.trim().parse::<u64>());
        }
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_of_all_enclosing_groups_count() {
        let root = std::env::temp_dir().join(format!("keelbox-groups-{}", std::process::id()));
        let settings = [
            ("a/b/memory.max", "max\n"),
            ("a/memory.max", "1000\n"),
            ("memory.max", "2000\n"),
            ("other/memory.max", "1\n"),
            ("memory/memory.limit_in_bytes", "3000\n"),
        ];
        for (path, limit) in settings.map(|(path, limit)| (root.join(path), limit)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        let limits = group_limits("0::/a/b\n4:memory:/outside\n2:cpu:/other\n", &root);
        fs::remove_dir_all(root).unwrap();
        assert_eq!(limits, [1000, 2000, 3000]);
    }
}
