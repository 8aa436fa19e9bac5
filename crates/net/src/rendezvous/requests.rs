//! The requests of a `TCPStore` client. `python/tests/test_tcp_store.py` compares each answer with
//! that of PyTorch's server.
//!
//! A request is a byte for its kind, and its arguments. Numbers are in the machine's byte order,
//! and a string or a list follows its length.

use std::{collections::VecDeque, io, sync::Arc};

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufStream};

use super::table::Table;

const VALIDATE: u8 = 0;
const SET: u8 = 1;
const COMPARE_SET: u8 = 2;
const GET: u8 = 3;
const ADD: u8 = 4;
const CHECK: u8 = 5;
const WAIT: u8 = 6;
const NUM_KEYS: u8 = 7;
const DELETE_KEY: u8 = 8;
const APPEND: u8 = 9;
const MULTI_GET: u8 = 10;
const MULTI_SET: u8 = 11;
const CANCEL_WAIT: u8 = 12;
const PING: u8 = 13;
const QUEUE_PUSH: u8 = 14;
const QUEUE_POP: u8 = 15;
const QUEUE_LEN: u8 = 16;
const LIST_KEYS: u8 = 17;
const BARRIER: u8 = 18;

const WAIT_IS_OVER: u8 = 0;
const WAIT_IS_CANCELLED: u8 = 1;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

struct Client(BufStream<Box<dyn Stream>>);

pub async fn serve(stream: Box<dyn Stream>, table: Arc<Table>) -> io::Result<()> {
    let mut client = Client(BufStream::new(stream));
    while client.answer(&table).await.is_ok() {}
    client.0.shutdown().await
}

impl Client {
    async fn answer(&mut self, table: &Table) -> io::Result<()> {
        match self.0.read_u8().await? {
            VALIDATE => drop(self.0.read_u32().await?),
            PING => {
                let nonce = self.0.read_u32().await?;
                self.0.write_u32(nonce).await?;
            }
            kind @ (SET | MULTI_SET) => {
                for _ in 0..if kind == SET { 1 } else { self.number().await? } {
                    let (key, value) = (self.string().await?, self.string().await?);
                    *table.lock().value_mut(&key) = value;
                }
            }
            kind @ (GET | MULTI_GET) => {
                let keys =
                    if kind == GET { vec![self.string().await?] } else { self.keys().await? };
                for key in keys {
                    let value = table.lock().values.get(&key).cloned();
                    self.send_string(&value.unwrap_or_default()).await?;
                }
            }
            APPEND => {
                let (key, value) = (self.string().await?, self.string().await?);
                table.lock().value_mut(&key).extend(value);
            }
            COMPARE_SET => {
                let key = self.string().await?;
                let (expected, desired) = (self.string().await?, self.string().await?);
                let value = table.lock().compare_set(&key, expected, desired);
                self.send_string(&value).await?;
            }
            ADD => {
                let (key, amount) = (self.string().await?, self.number().await?);
                let sum = table.lock().add(&key, amount)?;
                self.0.write_all(&sum.to_ne_bytes()).await?;
            }
            DELETE_KEY => {
                let key = self.string().await?;
                let was_there = table.lock().values.remove(&key).is_some();
                self.send_count(was_there.into()).await?;
            }
            CHECK => {
                let is_missing = self.keys().await?.iter().any(|key| !table.lock().has(key));
                self.0.write_u8(is_missing.into()).await?;
            }
            NUM_KEYS => {
                let count = table.lock().values.len();
                self.send_count(count).await?;
            }
            LIST_KEYS => {
                let keys = Vec::from_iter(table.lock().values.keys().cloned());
                self.send_count(keys.len()).await?;
                for key in keys {
                    self.send_string(&key).await?;
                }
            }
            WAIT => {
                let keys = self.keys().await?;
                self.wait_for(async {
                    for key in &keys {
                        table.until(key, |it| it.has(key)).await;
                    }
                })
                .await?;
            }
            BARRIER => {
                let (key, size) = (self.string().await?, self.number().await?);
                table.lock().add(&key, 1)?;
                let all_are_in = table.until(&key, |it| it.count(&key).is_ok_and(|it| it >= size));
                self.wait_for(all_are_in).await?;
            }
            CANCEL_WAIT => self.0.write_u8(WAIT_IS_CANCELLED).await?,
            QUEUE_PUSH => {
                let (key, value) = (self.string().await?, self.string().await?);
                table.lock().push(key, value);
            }
            QUEUE_POP => {
                let key = self.string().await?;
                let first = table.lock().queues.get_mut(&key).and_then(VecDeque::pop_front);
                self.send_count(first.iter().len()).await?;
                if let Some(value) = first {
                    self.send_string(&value).await?;
                }
            }
            QUEUE_LEN => {
                let key = self.string().await?;
                let length = table.lock().queues.get(&key).map_or(0, VecDeque::len);
                self.send_count(length).await?;
            }
            kind => {
                tracing::warn!(kind, "a client of the TCPStore made an unknown request");
                return Err(io::ErrorKind::Unsupported.into());
            }
        }
        self.0.flush().await
    }

    /// A client that waits sends nothing, unless it gives up.
    async fn wait_for(&mut self, condition: impl Future<Output = ()>) -> io::Result<()> {
        tokio::select! {
            biased;
            () = condition => self.0.write_u8(WAIT_IS_OVER).await,
            next = self.0.fill_buf() => next.map(drop),
        }
    }

    async fn number(&mut self) -> io::Result<i64> {
        let mut bytes = [0; 8];
        self.0.read_exact(&mut bytes).await?;
        Ok(i64::from_ne_bytes(bytes))
    }

    /// Memory is taken as the bytes arrive, so a false length cannot exhaust it.
    async fn string(&mut self) -> io::Result<Vec<u8>> {
        let (length, mut bytes) = (self.number().await?.cast_unsigned(), Vec::new());
        let count = (&mut self.0).take(length).read_to_end(&mut bytes).await?;
        bytes.shrink_to_fit();
        if count as u64 == length { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    async fn keys(&mut self) -> io::Result<Vec<Vec<u8>>> {
        let mut keys = Vec::new();
        for _ in 0..self.number().await? {
            keys.push(self.string().await?);
        }
        Ok(keys)
    }

    async fn send_count(&mut self, count: usize) -> io::Result<()> {
        self.0.write_all(&(count as u64).to_ne_bytes()).await
    }

    async fn send_string(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.send_count(bytes.len()).await?;
        self.0.write_all(bytes).await
    }
}
