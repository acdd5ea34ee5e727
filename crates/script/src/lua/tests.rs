use super::*;

/// The client tests compare these with Valkey.
const SCRIPTS: &str = include_str!("../../../../tests/clients/scripts.lua");
const REPLY: &[u8] = b"*2\r\n$3\r\none\r\n%1\r\n+two\r\n,3.5\r\n";

/// The library takes a string that has been collected for an empty one, so a missing root would give a wrong answer.
#[test]
fn no_reply_depends_on_earlier_scripts_or_on_when_garbage_is_collected() {
    let mut used = Vm::new();
    let collect: rilua::RustFn = |state| {
        (state.hook.base_hook_count, state.hook.hook_count) = (1, 1);
        state.full_gc()?;
        state.gc.gc_state.gc_threshold = 0;
        Ok(0)
    };
    let state = &mut used.state;
    state.hook.hook_func = state.function("collect", collect, &[]);
    state.hook.hook_mask |= rilua::vm::state::MASK_LINE | rilua::vm::state::MASK_CALL;
    for script in SCRIPTS.lines().filter(|script| !script.contains("while true") && !script.contains("26000"))
    {
        let [fresh, again] = [&mut Vm::new(), &mut used].map(|vm| {
            let (end, text) = vm.evaluate(script.as_bytes(), &[b"1", b"two"], REPLY);
            (end, text.escape_ascii().to_string())
        });
        assert_eq!(fresh, again, "{script}");
    }
}

#[test]
fn bytecode_is_never_loaded() {
    let mut vm = Vm::new();
    let (_, dumped) = vm.evaluate(b"return string.dump(function() return 1 end)", &[], b"");
    let bytecode = &dumped[dumped.iter().position(|byte| *byte == 0x1b).unwrap()..dumped.len() - 2];
    for start in ["", "#\n", "#!lua\n"] {
        let text = [start.as_bytes(), bytecode].concat();
        assert_eq!(vm.evaluate(&text, &[], b"").0, End::Uncompiled);
        let loading = b"local once = {ARGV[1]} return {loadstring(ARGV[1]) == nil, load(function() return table.remove(once) end) == nil}";
        assert_eq!(vm.evaluate(loading, &[&text], b"").1, b"*2\r\n:1\r\n:1\r\n");
    }
}

#[test]
fn no_way_of_writing_reaches_a_library() {
    for table in [
        "_G",
        "redis",
        "string",
        "cjson",
        "getmetatable('')",
        "getmetatable('').__index",
        "(select(2, pairs(math)))",
    ] {
        for write in ["t[1] = 1", "rawset(t, 1, 1)", "table.insert(t, 1)", "setmetatable(t, nil)"] {
            let (_, error) = Vm::new().evaluate(format!("local t = {table} {write}").as_bytes(), &[], b"");
            assert!(String::from_utf8_lossy(&error).contains("readonly table"), "{table}: {write}");
        }
    }
}
