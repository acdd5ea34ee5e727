//! Finds the shapes in one crate's source.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{
    Attribute, Fields, Ident, ImplItem, Item, Signature,
    visit::{self, Visit},
};

/// The types that open a link, and are given its two kinds of message.
const LINKS: [&str; 5] = ["split", "Client", "Clients", "Caller", "ReplicaLink"];
/// A function with one of these words may lay bytes out.
const ENCODING: [&str; 7] =
    ["postcard", "Serializer", "to_le_bytes", "to_be_bytes", "put_u8", "put_u32", "put_u64"];
/// Constants that are shapes even if no other shape names them.
const MARKS: [&str; 3] = ["SERVICE", "MAGIC", "FORMAT"];
/// It marks a stored struct's last fields, which an older release passes over.
const APPENDED: &str = "absent_in_old_formats";

pub struct Scan {
    krate: String,
    /// Its types that can only be written are output for people and scripts.
    prints_json: bool,
    lines: BTreeSet<String>,
    /// Aliases, constants and macros' uses, which count once a shape has the word that they are filed under.
    spare: BTreeMap<String, Vec<(String, TokenStream)>>,
    words: BTreeSet<String>,
}

fn words_of(tokens: TokenStream, words: &mut BTreeSet<String>) {
    for token in tokens {
        match token {
            TokenTree::Ident(word) => _ = words.insert(word.to_string()),
            TokenTree::Group(group) => words_of(group.stream(), words),
            _ => {}
        }
    }
}

fn mentions(tokens: &impl ToTokens, wanted: &[&str]) -> bool {
    let mut words = BTreeSet::new();
    words_of(tokens.to_token_stream(), &mut words);
    wanted.iter().any(|word| words.contains(*word))
}

fn attributes<'a>(all: &'a [Attribute], name: &'a str) -> impl Iterator<Item = &'a Attribute> {
    all.iter().filter(move |it| it.path().is_ident(name))
}

fn is_test(all: &[Attribute]) -> bool {
    all.iter().any(|it| !it.path().is_ident("doc") && mentions(it, &["test"]))
}

/// With no comments, and only the spaces that part two words.
fn text(tokens: TokenStream) -> String {
    let (mut text, mut tokens) = (String::new(), tokens.into_iter().peekable());
    while let Some(token) = tokens.next() {
        let piece = match token {
            TokenTree::Punct(it)
                if it.as_char() == '#'
                    && tokens.next_if(|next| next.to_string().starts_with("[doc")).is_some() =>
            {
                continue;
            }
            TokenTree::Punct(it) if it.as_char() == ',' => {
                if tokens.peek().is_some() { ", " } else { "" }.to_owned()
            }
            TokenTree::Group(group) => {
                let whole = group.to_string();
                format!("{}{}{}", &whole[..1], self::text(group.stream()), &whole[whole.len() - 1..])
            }
            other => other.to_string().replace('\n', "\\n"),
        };
        let is_word = |it: char| it.is_alphanumeric() || it == '_';
        text += if text.ends_with(is_word) && piece.starts_with(is_word) { " " } else { "" };
        text += &piece;
    }
    text
}

fn field(field: &syn::Field) -> TokenStream {
    let (serde, name, kind) = (attributes(&field.attrs, "serde"), field.ident.iter(), &field.ty);
    quote!(#(#serde)* #(#name:)* #kind)
}

fn fields(all: &Fields) -> impl Iterator<Item = &syn::Field> {
    all.iter().filter(|it| !attributes(&it.attrs, "serde").any(|it| mentions(it, &["skip"])))
}

impl Scan {
    pub fn new(krate: &str, prints_json: bool) -> Self {
        let (lines, spare, words) = Default::default();
        Self { krate: krate.to_owned(), prints_json, lines, spare, words }
    }

    pub fn finish(mut self) -> BTreeSet<String> {
        while let Some(word) = self.spare.keys().find(|word| self.words.contains(*word)).cloned() {
            for (line, tokens) in self.spare.remove(&word).expect("it was just found") {
                self.lines.insert(line);
                words_of(tokens, &mut self.words);
            }
        }
        self.lines
    }

    fn line(&self, kind: &str, name: &impl ToString, shape: &str) -> String {
        format!("{}::{} {kind} {shape}", self.krate, name.to_string())
    }

    fn add(&mut self, kind: &str, name: &impl ToString, tokens: TokenStream) {
        self.lines.insert(self.line(kind, name, &text(tokens.clone())));
        words_of(tokens, &mut self.words);
    }

    fn add_code(&mut self, name: &impl ToString, tokens: TokenStream) {
        self.lines.insert(self.line(
            "code",
            name,
            &blake3::hash(text(tokens.clone()).as_bytes()).to_hex()[..12],
        ));
        words_of(tokens, &mut self.words);
    }

    fn add_spare(&mut self, word: &Ident, kind: &str, tokens: TokenStream) {
        let line = self.line(kind, word, &text(tokens.clone()));
        self.spare.entry(word.to_string()).or_default().push((line, tokens));
    }

    fn add_constant(&mut self, name: &Ident, value: &syn::Expr) {
        self.add_spare(name, "const", value.to_token_stream());
        self.words.extend(MARKS.iter().any(|mark| name.to_string().contains(mark)).then(|| name.to_string()));
    }

    fn add_function(&mut self, owner: &str, signature: &Signature, body: &syn::Block) {
        let (name, whole) = (&signature.ident, quote!(#signature #body));
        let is_named_so = ["encode", "pack"].iter().any(|start| name.to_string().starts_with(start));
        if is_named_so || mentions(&whole, &ENCODING) || mentions(&signature.generics, &["Deserializer"]) {
            self.add_code(&format!("{owner}{name}"), whole);
        }
    }

    fn add_link(&mut self, name: &Ident, messages: &syn::AngleBracketedGenericArguments) {
        if LINKS.iter().any(|link| name == link) && messages.args.len() == 2 {
            self.add("link", name, messages.args.to_token_stream());
        }
    }

    fn is_data(&self, all: &[Attribute]) -> bool {
        let traits = if self.prints_json { &["Deserialize"][..] } else { &["Serialize", "Deserialize"] };
        attributes(all, "derive").any(|it| mentions(it, traits))
    }
}

impl Visit<'_> for Scan {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Mod(it) if is_test(&it.attrs) => return,
            Item::Fn(it) if is_test(&it.attrs) => return,
            Item::Impl(it) if is_test(&it.attrs) => return,
            Item::Struct(it) if self.is_data(&it.attrs) => {
                let (appended, first): (Vec<_>, Vec<_>) = fields(&it.fields)
                    .map(field)
                    .enumerate()
                    .partition(|(_, it)| text(it.clone()).contains(APPENDED));
                let (serde, first) = (attributes(&it.attrs, "serde"), first.into_iter().map(|it| it.1));
                self.add("struct", &it.ident, quote!(#(#serde)* {#(#first),*}));
                appended
                    .into_iter()
                    .for_each(|(at, shape)| self.add(&format!("field {at:02}"), &it.ident, shape));
            }
            Item::Enum(it) if self.is_data(&it.attrs) => {
                for (at, variant) in it.variants.iter().enumerate() {
                    let serde = attributes(&it.attrs, "serde").chain(attributes(&variant.attrs, "serde"));
                    let (name, all) = (&variant.ident, fields(&variant.fields).map(field));
                    self.add(&format!("variant {at:02}"), &it.ident, quote!(#(#serde)* #name(#(#all),*)));
                }
            }
            // Its numbers are there to be stored.
            Item::Enum(it) if it.variants.iter().any(|variant| variant.discriminant.is_some()) => {
                for (at, variant) in it.variants.iter().enumerate() {
                    self.add(&format!("variant {at:02}"), &it.ident, variant.to_token_stream());
                }
            }
            Item::Type(it) => self.add_spare(&it.ident, "alias", it.ty.to_token_stream()),
            Item::Const(it) => self.add_constant(&it.ident, &it.expr),
            Item::Fn(it) => self.add_function("", &it.sig, &it.block),
            Item::Impl(it) => {
                let owner = text(it.self_ty.to_token_stream());
                let owner = format!("{}::", owner.split(['<', ' ']).next().unwrap_or_default());
                for member in &it.items {
                    match member {
                        ImplItem::Fn(it) if !is_test(&it.attrs) => {
                            self.add_function(&owner, &it.sig, &it.block)
                        }
                        ImplItem::Const(it) => self.add_constant(&it.ident, &it.expr),
                        _ => {}
                    }
                }
            }
            Item::Macro(it) => match (&it.ident, it.mac.path.segments.last()) {
                (Some(name), _) if mentions(&it.mac.tokens, &["Serialize"]) => {
                    self.add_code(name, it.mac.tokens.clone());
                    self.words.insert(name.to_string());
                }
                (None, Some(used)) => self.add_spare(&used.ident, "macro", it.mac.tokens.clone()),
                _ => {}
            },
            _ => {}
        }
        visit::visit_item(self, item);
    }

    fn visit_path_segment(&mut self, segment: &syn::PathSegment) {
        if let syn::PathArguments::AngleBracketed(messages) = &segment.arguments {
            self.add_link(&segment.ident, messages);
        }
        visit::visit_path_segment(self, segment);
    }

    fn visit_expr_method_call(&mut self, call: &syn::ExprMethodCall) {
        call.turbofish.iter().for_each(|messages| self.add_link(&call.method, messages));
        visit::visit_expr_method_call(self, call);
    }
}
