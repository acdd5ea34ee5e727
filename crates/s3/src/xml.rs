//! Writing the XML of answers.

use std::{io::Write, time::Duration};

use quick_xml::escape::escape;
use time::macros::format_description;

use crate::object::date_of;

/// The attribute of most roots.
pub const NAMESPACE: &str = r#" xmlns="http://s3.amazonaws.com/doc/2006-03-01/""#;

/// A document that is being written. Names and attributes are constants, and only values are escaped.
pub struct Xml(Vec<u8>);

impl Xml {
    pub fn document(root: &str, attributes: &str, children: impl FnOnce(&mut Self)) -> Vec<u8> {
        let mut xml = Self(br#"<?xml version="1.0" encoding="UTF-8"?>"#.into());
        xml.element_with(root, attributes, children);
        xml.0.shrink_to_fit();
        xml.0
    }

    pub fn element_with(
        &mut self,
        name: &str,
        attributes: &str,
        children: impl FnOnce(&mut Self),
    ) -> &mut Self {
        self.raw(["<", name, attributes, ">"]);
        children(self);
        self.raw(["</", name, ">"]);
        self
    }

    pub fn element(&mut self, name: &str, children: impl FnOnce(&mut Self)) -> &mut Self {
        self.element_with(name, "", children)
    }

    /// An element of this name for each item.
    pub fn each<T>(
        &mut self,
        name: &str,
        items: impl IntoIterator<Item = T>,
        mut children: impl FnMut(&mut Self, T),
    ) -> &mut Self {
        for item in items {
            self.element(name, |xml| children(xml, item));
        }
        self
    }

    pub fn field(&mut self, name: &str, value: impl Value) -> &mut Self {
        self.element(name, |xml| value.write(xml))
    }

    /// A field for each value, and so none for `None`.
    pub fn fields(&mut self, name: &str, values: impl IntoIterator<Item: Value>) -> &mut Self {
        self.each(name, values, |xml, value| value.write(xml))
    }

    fn raw<const N: usize>(&mut self, pieces: [&str; N]) {
        pieces.iter().for_each(|piece| self.0.extend_from_slice(piece.as_bytes()));
    }
}

/// What an element holds.
pub trait Value {
    fn write(&self, xml: &mut Xml);
}

impl Value for str {
    fn write(&self, xml: &mut Xml) {
        // A parser would read a bare carriage return as a line feed.
        let is_control = |byte: &u8| *byte < b' ' && !matches!(byte, b'\t' | b'\n');
        for piece in escape(self).as_bytes().split_inclusive(is_control) {
            match piece.split_last() {
                Some((last, text)) if is_control(last) => {
                    xml.0.extend([text, format!("&#{last};").as_bytes()].concat())
                }
                _ => xml.0.extend_from_slice(piece),
            }
        }
    }
}

impl Value for String {
    fn write(&self, xml: &mut Xml) {
        self.as_str().write(xml);
    }
}

impl<T: Value + ?Sized> Value for &T {
    fn write(&self, xml: &mut Xml) {
        T::write(self, xml);
    }
}

macro_rules! as_displayed {
    ($($type:ty),*) => {$(
        impl Value for $type {
            fn write(&self, xml: &mut Xml) {
                write!(xml.0, "{self}").expect("a vector takes any bytes");
            }
        }
    )*};
}
as_displayed!(bool, i32, u64, usize);

/// A time since 1970.
pub struct Date(pub Duration);

impl Value for Date {
    fn write(&self, xml: &mut Xml) {
        let format =
            format_description!("[year]-[month]-[day]T[hour]:[minute]:[second].[subsecond digits:3]Z");
        date_of(self.0).format_into(&mut xml.0, format).expect("the year has four digits");
    }
}

impl Value for crate::object::Tag {
    /// Its quotes are not escaped.
    fn write(&self, xml: &mut Xml) {
        xml.raw(["\"", &self.etag(), "\""]);
    }
}
