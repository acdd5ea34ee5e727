//! Valkey's patterns: `*`, `?`, `[a-c]`, `[^a]` and `\`. A match costs at most the pattern's length times the text's.

pub fn matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    // Only the latest star ever needs to take more.
    let mut after_star = None;
    while let [byte, rest @ ..] = text {
        if let [b'*', tail @ ..] = pattern {
            if tail.is_empty() {
                return true;
            }
            (pattern, after_star) = (tail, Some((tail, rest)));
        } else if let Some(tail) = step(pattern, *byte) {
            (pattern, text) = (tail, rest);
        } else if let Some((tail, later)) = after_star {
            (pattern, text, after_star) = (tail, later, Some((tail, later.get(1..).unwrap_or_default())));
        } else {
            return false;
        }
    }
    pattern.iter().all(|byte| *byte == b'*')
}

/// What every text that matches starts with.
pub fn prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
}

/// The rest of the pattern, if its first element matches `byte`.
fn step(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    match pattern {
        [] => None,
        [b'?', rest @ ..] => Some(rest),
        [b'[', b'^', set @ ..] => Some(in_set(set, byte)).filter(|(found, _)| !found).map(|(_, rest)| rest),
        [b'[', set @ ..] => Some(in_set(set, byte)).filter(|(found, _)| *found).map(|(_, rest)| rest),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte).then_some(rest),
    }
}

/// Whether the set holds `byte`, and the pattern after it. A set that is never closed runs to the end.
fn in_set(mut set: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (from, to, rest) = match set {
            [] => return (found, set),
            [b']', rest @ ..] => return (found, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [from, b'-', to, rest @ ..] => (from, to, rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        found |= (from.min(to)..=from.max(to)).contains(&&byte);
        set = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_whole_texts() {
        let yes = [
            ("*", ""),
            ("a*c", "abcbc"),
            ("*b*", "ab"),
            ("[c-a]?", "bz"),
            ("[^a]", "b"),
            ("\\*", "*"),
            ("[\\]]", "]"),
        ];
        let no =
            [("", "a"), ("a*c", "abcb"), ("?", ""), ("[^a]", "a"), ("\\*", "a"), ("*ab", "a"), ("[]", "a")];
        assert!(yes.iter().all(|(pattern, text)| matches(pattern.as_bytes(), text.as_bytes())));
        assert!(!no.iter().any(|(pattern, text)| matches(pattern.as_bytes(), text.as_bytes())));
    }

    #[test]
    fn many_stars_do_not_multiply_the_work() {
        assert!(!matches(&[b"a*".repeat(200), b"b".to_vec()].concat(), &[b'a'; 1000]));
    }
}
