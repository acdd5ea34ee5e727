//! Reading an XML document, one element at a time.
//!
//! Attributes, comments and document types are passed over, so no entity can be defined.

use std::{borrow::Cow, str::FromStr};

use quick_xml::{Reader, escape::resolve_xml_entity, events::Event};

/// Why well-formed XML is not the document that was expected.
#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error("invalid XML: {0}")]
    Xml(#[from] quick_xml::Error),
    #[error("unexpected eof")]
    CutShort,
    #[error("unexpected start")]
    Child,
    #[error("unexpected tag name")]
    Name,
    #[error("invalid content")]
    Content,
    #[error("missing field")]
    Missing,
    #[error("duplicate field")]
    Repeated,
}

/// The root of a kind of document.
pub trait Root: Sized {
    const NAME: &str;

    fn read(element: &mut Element) -> Result<Self, Unfit>;
}

/// The inside of the element that has just begun. Exactly one call reads it, up to its end.
pub struct Element<'a> {
    reader: Reader<&'a [u8]>,
    is_at_eof: bool,
}

/// The depth of `text` must be bounded already.
pub fn read<T: Root>(text: &[u8]) -> Result<T, Unfit> {
    let (mut document, mut root) = (Element { reader: Reader::from_reader(text), is_at_eof: false }, None);
    document.reader.config_mut().expand_empty_elements = true;
    document.children(|element, name| match root {
        Some(_) => Err(Unfit::Child),
        None if name == T::NAME.as_bytes() => once(&mut root, || T::read(element)),
        None => Err(Unfit::Name),
    })?;
    root.ok_or(Unfit::CutShort)
}

/// Reads a field that may appear only once.
pub fn once<T>(field: &mut Option<T>, read: impl FnOnce() -> Result<T, Unfit>) -> Result<(), Unfit> {
    if field.is_some() {
        return Err(Unfit::Repeated);
    }
    *field = Some(read()?);
    Ok(())
}

impl Element<'_> {
    /// Has `read` read each child, given its name. Text between them is passed over.
    pub fn children(
        &mut self,
        mut read: impl FnMut(&mut Self, &[u8]) -> Result<(), Unfit>,
    ) -> Result<(), Unfit> {
        loop {
            match self.reader.read_event()? {
                Event::Start(child) => {
                    read(self, child.name().as_ref())?;
                    if self.is_at_eof {
                        return Err(Unfit::CutShort);
                    }
                }
                Event::GeneralRef(reference) => drop(resolve(&reference)?),
                end @ (Event::End(_) | Event::Eof) => {
                    self.is_at_eof = end == Event::Eof;
                    return Ok(());
                }
                _ => {}
            }
        }
    }

    pub fn skip(&mut self) -> Result<(), Unfit> {
        self.children(|child, _| child.skip())
    }

    /// With its spaces and line endings as they were sent, since they may be part of a key.
    pub fn text(&mut self) -> Result<String, Unfit> {
        let mut text = String::new();
        loop {
            text += &match self.reader.read_event()? {
                Event::Text(piece) => piece.decode().map_err(quick_xml::Error::from)?,
                Event::CData(piece) => piece.decode().map_err(quick_xml::Error::from)?,
                Event::GeneralRef(reference) => resolve(&reference)?,
                Event::Start(_) => return Err(Unfit::Child),
                Event::End(_) => return Ok(text),
                Event::Eof => return Err(Unfit::CutShort),
                _ => continue,
            };
        }
    }

    pub fn boolean(&mut self) -> Result<bool, Unfit> {
        match &*self.text()? {
            "true" | "TRUE" => Ok(true),
            "false" | "FALSE" => Ok(false),
            _ => Err(Unfit::Content),
        }
    }

    /// Whatever follows its digits is passed over.
    pub fn number<T: FromStr>(&mut self) -> Result<T, Unfit> {
        let text = self.text()?;
        let rest =
            text.strip_prefix(['+', '-']).unwrap_or(&text).trim_start_matches(|it: char| it.is_ascii_digit());
        text[..text.len() - rest.len()].parse().map_err(|_| Unfit::Content)
    }

    /// Without its quotes, if it has any.
    pub fn etag(&mut self) -> Result<String, Unfit> {
        let text = self.text()?;
        match text.strip_prefix("W/").unwrap_or(&text).strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
            Some(tag) if tag.bytes().all(|byte| matches!(byte, b'\t' | b' '..=b'~')) => Ok(tag.into()),
            Some(_) => Err(Unfit::Content),
            None => Ok(text),
        }
    }
}

/// One of XML's five entities, or a character that XML 1.0 allows.
fn resolve(reference: &quick_xml::events::BytesRef) -> Result<Cow<'static, str>, Unfit> {
    match reference.resolve_char_ref() {
        Ok(Some(it @ ('\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..))) => Ok(it.to_string().into()),
        Ok(None) => {
            str::from_utf8(reference).ok().and_then(resolve_xml_entity).map(Cow::from).ok_or(Unfit::Content)
        }
        _ => Err(Unfit::Content),
    }
}
