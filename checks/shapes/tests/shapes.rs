#![allow(clippy::disallowed_methods)]

use std::fs;

use keelbox_machine::level::Level;
use keelbox_shapes::Tree;
use tempfile::TempDir;

const SOURCE: &str = "
    const KEY_BYTES: usize = 16;
    const PATIENCE: u64 = 5;
    type Key = [u8; KEY_BYTES];
    /// An order.
    #[derive(Serialize, Deserialize)]
    enum Order { Get(Key), Put { key: Key, value: u64 } }
    #[derive(Serialize)]
    struct Saved { first: u32, second: u32 }
    fn header(length: u32) -> [u8; 4] { length.to_le_bytes() }
    fn serve(link: Link) { link.split::<Order, (u8, u16)>(); }
";

#[test]
fn no_message_or_stored_format_has_changed_within_its_level() {
    assert_eq!(Level::OLDEST, Level(Level::NEWEST.0 - 1).max(Level::FIRST), "a release speaks two levels");
    Tree::this().check().unwrap_or_else(|error| panic!("\n{error}\n"));
}

fn frozen() -> (TempDir, Tree) {
    let folder = TempDir::new().unwrap();
    let tree = Tree { root: folder.path().to_owned(), level: Level::FIRST };
    ["crates/a/src", "checks/shapes/levels"]
        .iter()
        .for_each(|it| fs::create_dir_all(tree.root.join(it)).unwrap());
    fs::copy(Tree::this().root.join("Cargo.lock"), tree.root.join("Cargo.lock")).unwrap();
    edit(&tree, "", "").record(true).unwrap();
    (folder, tree)
}

fn edit<'a>(tree: &'a Tree, old: &str, new: &str) -> &'a Tree {
    assert!(SOURCE.contains(old));
    fs::write(tree.root.join("crates/a/src/lib.rs"), SOURCE.replacen(old, new, 1)).unwrap();
    tree
}

#[test]
fn a_frozen_level_takes_no_change_to_its_bytes_and_any_other() {
    let (_folder, tree) = frozen();
    for (old, new) in [
        ("= 16", "= 32"),
        ("[u8; KEY", "[u16; KEY"),
        ("Get(Key), ", ""),
        ("value: u64 }", "value: u64 }, Delete(Key)"),
        ("first: u32, second: u32", "second: u32, first: u32"),
        ("to_le_bytes", "to_be_bytes"),
        ("(u8, u16)", "(u8, u32)"),
        ("fn serve", "#[derive(Deserialize)] struct New; fn serve"),
    ] {
        assert!(edit(&tree, old, new).record(false).unwrap_err().to_string().contains("is frozen"), "{new}");
    }
    for (old, new) in [
        ("= 5", "= 6"),
        ("An order", "A request"),
        ("second: u32 }", "pub second: u32,\n#[serde(skip)] cache: u8,\n}"),
        ("fn serve", "#[cfg(test)] mod tests { #[derive(Serialize)] struct Sample; } fn serve"),
    ] {
        edit(&tree, old, new).check().unwrap();
    }
    edit(&tree, "first:", "primary:").same_bytes(&["a::Order".into()]).unwrap_err();
    tree.same_bytes(&["a::Saved".into()]).unwrap();
}

#[test]
fn the_next_level_may_add_and_must_keep() {
    let (_folder, first) = frozen();
    let tree = Tree { level: Level::FIRST.next(), ..first };
    let appended = "second: u32, #[serde(deserialize_with = \"absent_in_old_formats\")] third: u32";
    for (old, new) in [("value: u64 }", "value: u64 }, Delete(Key)"), ("second: u32", appended)] {
        edit(&tree, old, new).check().unwrap_err();
        tree.record(false).unwrap();
    }
    for (old, new) in [("Get(Key)", "Delete(Key), Get(Key)"), ("second: u32", "second: u32, third: u32")] {
        assert!(
            edit(&tree, old, new).record(false).unwrap_err().to_string().contains("still speaks"),
            "{new}"
        );
    }
}
