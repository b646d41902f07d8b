//! The exports and records of spec/abi.md.

use std::cell::RefCell;

use crate::node::Node;
use crate::wire::Genesis;

const FILE: u16 = 1;
const START: u16 = 2;
const MESSAGE: u16 = 3;
const TIMER: u16 = 4;

pub const SEND: u16 = 16;
pub const SET_TIMER: u16 = 17;
pub const CANCEL_TIMER: u16 = 18;
pub const WRITE: u16 = 19;
pub const TRUNCATE: u16 = 20;
pub const SYNC: u16 = 21;
pub const FINALIZE: u16 = 22;
pub const STATE: u16 = 23;

pub const ALL_NODES: u16 = 0xFFFF;

const STANDARD_ERROR: u32 = 2;

static mut INBOX: [u8; 131_072] = [0; 131_072];

thread_local! {
    static OUTBOX: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static FILES: RefCell<[Vec<u8>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
    static NODE: RefCell<Option<Node>> = const { RefCell::new(None) };
}

// `std` has no WASI calls on wasm32-unknown-unknown.
#[link(wasm_import_module = "wasi_snapshot_preview1")]
unsafe extern "C" {
    fn fd_write(descriptor: u32, vectors: *const [usize; 2], vector_count: usize, written: *mut usize) -> i32;
}

/// Appends an outbox record whose payload is `words`, then `data`.
pub fn emit_record(kind: u16, argument: u16, words: &[u64], data: &[u8]) {
    let header = ((8 * words.len() + data.len()) as u64) << 32 | u64::from(argument) << 16 | u64::from(kind);
    OUTBOX.with_borrow_mut(|outbox| {
        for word in [header].iter().chain(words) {
            outbox.extend_from_slice(&word.to_le_bytes());
        }
        outbox.extend_from_slice(data);
        outbox.resize(outbox.len().next_multiple_of(8), 0);
    });
}

fn log_panic(info: &std::panic::PanicHookInfo) {
    let text = format!("{}\n", info.to_string().replace('\n', " "));
    // SAFETY: the vector describes `text`, and the call writes one `usize`.
    unsafe { fd_write(STANDARD_ERROR, &[text.as_ptr() as usize, text.len()], 1, &mut 0) };
}

fn handle_record(slot: &mut Option<Node>, kind: u16, argument: u16, payload: &[u8]) {
    match (kind, &mut *slot) {
        (FILE, _) => FILES.with_borrow_mut(|files| {
            if let Some(file) = files.get_mut(usize::from(argument)) {
                file.extend_from_slice(payload);
            }
        }),
        (START, _) => {
            std::panic::set_hook(Box::new(log_panic));
            *slot = Some(Node::start(argument as u8, Genesis::decode(payload), &FILES.take()));
        }
        (MESSAGE, Some(node)) => node.handle_message(argument, payload),
        (TIMER, Some(node)) => node.handle_timer(argument),
        _ => {}
    }
    if let Some(node) = slot {
        node.report_state();
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn forkhunt_inbox() -> *mut u8 {
    (&raw mut INBOX).cast()
}

#[unsafe(no_mangle)]
pub extern "C" fn forkhunt_step(length: usize) -> u64 {
    // SAFETY: the module has one thread, and the host writes `length` bytes to the inbox between steps.
    let mut records = unsafe { std::slice::from_raw_parts(forkhunt_inbox(), length) };
    OUTBOX.with_borrow_mut(Vec::clear);
    while let Some((header, rest)) = records.split_first_chunk() {
        let header = u64::from_le_bytes(*header);
        let size = (header >> 32) as usize;
        NODE.with_borrow_mut(|slot| handle_record(slot, header as u16, (header >> 16) as u16, &rest[..size]));
        records = &rest[size.next_multiple_of(8)..];
    }
    OUTBOX.with_borrow(|outbox| (outbox.as_ptr() as u64) << 32 | outbox.len() as u64)
}
