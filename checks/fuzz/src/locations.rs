//! An archive's location, as it is typed: a bucket's name cannot name a server, and what is printed means the same.

use keelbox_archive::Location;

pub fn examples() -> Vec<Vec<u8>> {
    let typed = ["s3://bucket/fleet/a b", " S3://a.b//c/", "file://localhost/srv/a%20b", "backups/14:00"];
    typed.iter().for_each(|it| drop(it.parse::<Location>().unwrap()));
    typed.map(Vec::from).into()
}

pub fn check(input: &[u8]) {
    let Ok(location) = String::from_utf8_lossy(input).parse::<Location>() else { return };
    match &location {
        Location::Folder(folder) => assert!(!folder.as_os_str().is_empty() && !folder.starts_with("s3:")),
        Location::Bucket { name, .. } => {
            assert!(!name.is_empty() && !name.contains([':', '/', '@', '\\', '?', '#', '%']));
            assert_eq!(location.to_string().parse::<Location>().unwrap(), location);
        }
    }
}
