//! Valkey's patterns: `*`, `?`, `[a-c]`, `[^a]` and `\`. A match costs at most the pattern's length times the text's.

/// Whether the text matches, and how many of the pattern's bytes were looked at.
pub fn matches(mut pattern: &[u8], mut text: &[u8]) -> (bool, u64) {
    // Only the latest star ever needs to take more.
    let (mut after_star, mut steps) = (None, 0);
    while let [byte, rest @ ..] = text {
        let (fits, tail) = step(pattern, *byte);
        steps += 1 + (pattern.len() - tail.len()) as u64;
        if pattern.first() == Some(&b'*') {
            if tail.is_empty() {
                return (true, steps);
            }
            (pattern, after_star) = (tail, Some((tail, rest)));
        } else if fits {
            (pattern, text) = (tail, rest);
        } else if let Some((tail, later)) = after_star {
            (pattern, text, after_star) = (tail, later, Some((tail, later.get(1..).unwrap_or_default())));
        } else {
            return (false, steps);
        }
    }
    let stars = pattern.iter().take_while(|byte| **byte == b'*').count();
    (stars == pattern.len(), steps + stars as u64)
}

/// What every text that matches starts with.
pub fn prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
}

/// Whether the pattern's first element matches `byte`, and the rest of the pattern.
fn step(pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    match pattern {
        [] => (false, pattern),
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', set @ ..] => {
            let (found, rest) = in_set(set, byte);
            (!found, rest)
        }
        [b'[', set @ ..] => in_set(set, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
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
        // Valkey on x86 takes bytes over 127 as negative.
        let [from, to, byte] = [*from, *to, byte].map(u8::cast_signed);
        found |= (from.min(to)..=from.max(to)).contains(&byte);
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
        assert!(yes.iter().all(|(pattern, text)| matches(pattern.as_bytes(), text.as_bytes()).0));
        assert!(!no.iter().any(|(pattern, text)| matches(pattern.as_bytes(), text.as_bytes()).0));
    }

    #[test]
    fn many_stars_do_not_multiply_the_work() {
        let (is_match, steps) = matches(&[b"a*".repeat(200), b"b".to_vec()].concat(), &[b'a'; 1000]);
        assert!(!is_match && steps < 4000);
    }
}
