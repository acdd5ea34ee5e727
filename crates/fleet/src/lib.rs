//! A fleet's layout: its fleet file, bundles and local processes.
