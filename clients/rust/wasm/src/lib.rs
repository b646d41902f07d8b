//! The WebAssembly interface of `spec/abi.md`.

mod host;
mod wasi;

use std::cell::RefCell;

use nerova_core::Node;
use nerova_core::codec::Reader;
use nerova_core::storage::FILE_COUNT;

use host::OutboxHost;

const FILE: u16 = 1;
const START: u16 = 2;
const MESSAGE: u16 = 3;
const TIMER: u16 = 4;
const SUBMIT: u16 = 5;

const INBOX_LENGTH: usize = 131_072;

#[repr(align(8))]
struct Inbox([u8; INBOX_LENGTH]);

static mut INBOX: Inbox = Inbox([0; INBOX_LENGTH]);

thread_local! {
    static CLIENT: RefCell<Client> = const { RefCell::new(Client { files: [const { Vec::new() }; FILE_COUNT], node: None }) };
}

struct Client {
    /// The chunks that arrive before `START`.
    files: [Vec<u8>; FILE_COUNT],
    node: Option<Box<Node<OutboxHost>>>,
}

impl Client {
    /// Handles the records of `inbox` and returns the outbox.
    fn handle_inbox(&mut self, inbox: &[u8]) -> &[u8] {
        if let Some(node) = &mut self.node {
            node.host.outbox.clear();
        }
        let mut reader = Reader { remaining: inbox };
        while let Some((kind, argument, payload)) = read_record(&mut reader) {
            match (kind, &mut self.node) {
                (MESSAGE, Some(node)) => node.handle_message(argument, payload),
                (TIMER, Some(node)) => node.handle_timer(argument),
                (SUBMIT, Some(node)) => node.submit_transaction(payload),
                (START, None) => self.start_node(argument.into(), payload),
                (FILE, None) => {
                    if let Some(file) = self.files.get_mut(usize::from(argument)) {
                        file.extend_from_slice(payload);
                    }
                }
                _ => {}
            }
        }
        self.node.as_ref().map_or(&[], |node| &node.host.outbox)
    }

    #[cold]
    fn start_node(&mut self, index: usize, genesis: &[u8]) {
        std::panic::set_hook(Box::new(|info| wasi::write_standard_error(&format!("{info}\n"))));
        match Node::start(OutboxHost::default(), index, genesis, &std::mem::take(&mut self.files)) {
            Ok(node) => self.node = Some(Box::new(node)),
            Err(error) => panic!("invalid START record: {error}"),
        }
    }
}

/// Returns the kind, argument and payload of the next record.
fn read_record<'a>(reader: &mut Reader<'a>) -> Option<(u16, u16, &'a [u8])> {
    let header = reader.read_u64()?;
    let payload = reader.read_slice((header >> 32) as usize)?;
    let padding_length = payload.len().next_multiple_of(8) - payload.len();
    reader.remaining = reader.remaining.get(padding_length..).unwrap_or_default();
    Some((header as u16, (header >> 16) as u16, payload))
}

#[unsafe(no_mangle)]
pub extern "C" fn forkhunt_inbox() -> *mut u8 {
    (&raw mut INBOX).cast()
}

#[unsafe(no_mangle)]
pub extern "C" fn forkhunt_step(length: usize) -> u64 {
    // SAFETY: the module has one thread, and the host writes to the inbox only between steps.
    let Inbox(inbox) = unsafe { &*forkhunt_inbox().cast::<Inbox>() };
    CLIENT.with_borrow_mut(|client| {
        let outbox = client.handle_inbox(&inbox[..length.min(INBOX_LENGTH)]);
        (outbox.as_ptr() as u64) << 32 | outbox.len() as u64
    })
}
