//! Section 1: the primitive encodings. A decoder returns `None` for malformed input.

use std::ops::RangeInclusive;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id(pub [u64; 2]);

impl Id {
    pub const NIL: Self = Self([0; 2]);
}

/// The content is held as zero-padded big-endian words, so the derived order is the byte order, and
/// `length` sorts a prefix before its extensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    words: [u64; 4],
    length: u8,
}

impl Address {
    /// Returns `None` unless `content` has 1 to 32 bytes.
    pub fn new(content: &[u8]) -> Option<Self> {
        if !(1..=32).contains(&content.len()) {
            return None;
        }
        let mut padded = [0; 32];
        padded[..content.len()].copy_from_slice(content);
        let (chunks, _) = padded.as_chunks();
        Some(Self {
            words: std::array::from_fn(|index| u64::from_be_bytes(chunks[index])),
            length: content.len() as u8,
        })
    }

    /// Returns the zero-padded content and the length of the content.
    pub fn to_padded_bytes(&self) -> ([u8; 32], usize) {
        let mut padded = [0; 32];
        for (chunk, word) in padded.as_chunks_mut().0.iter_mut().zip(self.words) {
            *chunk = word.to_be_bytes();
        }
        (padded, self.length.into())
    }
}

impl std::hash::Hash for Address {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.words.iter().for_each(|&word| hasher.write_u64(word));
        hasher.write_u64(self.length.into());
    }
}

pub struct Reader<'a> {
    pub remaining: &'a [u8],
}

/// Runs `read` on `input`, which it must consume entirely.
#[inline]
pub fn decode_exact<'a, T>(input: &'a [u8], read: impl FnOnce(&mut Reader<'a>) -> Option<T>) -> Option<T> {
    let mut reader = Reader { remaining: input };
    let value = read(&mut reader)?;
    reader.remaining.is_empty().then_some(value)
}

impl<'a> Reader<'a> {
    pub fn read_slice(&mut self, length: usize) -> Option<&'a [u8]> {
        let (head, tail) = self.remaining.split_at_checked(length)?;
        self.remaining = tail;
        Some(head)
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let (head, tail) = self.remaining.split_first_chunk()?;
        self.remaining = tail;
        Some(*head)
    }

    pub fn read_u8(&mut self) -> Option<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    pub fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub fn read_u64(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    pub fn read_id(&mut self) -> Option<Id> {
        Some(Id([self.read_u64()?, self.read_u64()?]))
    }

    pub fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            let is_overlong = byte == 0 && shift > 0;
            let overflows = byte > 1 && shift == 63;
            if is_overlong || overflows {
                return None;
            }
            value |= u64::from(byte & 0x7F) << shift;
            if byte < 0x80 {
                break;
            }
        }
        Some(value)
    }

    pub fn read_count(&mut self, range: RangeInclusive<usize>) -> Option<usize> {
        let count = usize::try_from(self.read_varint()?).ok()?;
        range.contains(&count).then_some(count)
    }

    pub fn read_bytes(&mut self, max_length: usize) -> Option<&'a [u8]> {
        let length = self.read_count(0..=max_length)?;
        self.read_slice(length)
    }

    pub fn read_address(&mut self) -> Option<Address> {
        Address::new(self.read_bytes(32)?)
    }

    pub fn read_list<T>(
        &mut self,
        range: RangeInclusive<usize>,
        mut read_item: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<Vec<T>> {
        let count = self.read_count(range)?;
        // Every item takes at least one byte, which bounds the allocation by the input length.
        let mut items = Vec::with_capacity(count.min(self.remaining.len()));
        for _ in 0..count {
            items.push(read_item(self)?);
        }
        Some(items)
    }
}

/// Appends encoded values to a buffer.
pub trait Writer {
    fn put_u32(&mut self, value: u32);
    fn put_u64(&mut self, value: u64);
    fn put_id(&mut self, id: Id);
    fn put_varint(&mut self, value: u64);
    fn put_count(&mut self, count: usize);
    fn put_bytes(&mut self, bytes: &[u8]);
    fn put_address(&mut self, address: &Address);
}

impl Writer for Vec<u8> {
    #[inline]
    fn put_u32(&mut self, value: u32) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline]
    fn put_u64(&mut self, value: u64) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    fn put_id(&mut self, id: Id) {
        self.put_u64(id.0[0]);
        self.put_u64(id.0[1]);
    }

    fn put_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    fn put_count(&mut self, count: usize) {
        self.put_varint(count as u64);
    }

    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_count(bytes.len());
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_address(&mut self, address: &Address) {
        let (padded, length) = address.to_padded_bytes();
        self.push(address.length);
        // In WebAssembly a copy of constant length is inlined, and one of variable length is a call.
        let end = self.len() + length;
        self.extend_from_slice(&padded);
        self.truncate(end);
    }
}
