package main

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxQueuedMessages = 1024
	maxBatchSize      = 256 << 10
	minRetryDelay     = 100 * time.Millisecond
	dialTimeout       = 2 * time.Second
)

// A sender owns the outgoing connection to one peer, so that a slow peer blocks no other.
type sender struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	queue    [][]byte
}

func newSender() *sender {
	s := new(sender)
	s.nonEmpty.L = &s.mutex
	return s
}

// startSender connects to address as the node with that index, and reconnects after every failure.
func startSender(index int, address *net.TCPAddr) *sender {
	s := newSender()
	go func() {
		dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
		for {
			if connection, err := dialer.Dial("tcp4", address.String()); err == nil {
				s.writeConnection(connection, index)
				connection.Close()
			}
			time.Sleep(minRetryDelay + rand.N(minRetryDelay))
		}
	}()
	return s
}

// enqueueMessage retains message, which the caller must not modify afterwards.
func (s *sender) enqueueMessage(message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, message)
	s.dropOldest()
	s.nonEmpty.Signal()
}

func (s *sender) dropOldest() {
	if excess := len(s.queue) - maxQueuedMessages; excess > 0 {
		clear(s.queue[:excess])
		s.queue = s.queue[excess:]
	}
}

// takeBatch waits for a message, then moves about maxBatchSize bytes at most from the queue to batch.
func (s *sender) takeBatch(batch [][]byte) [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) == 0 {
		s.nonEmpty.Wait()
	}
	count := 0
	for size := 0; count < len(s.queue) && size < maxBatchSize; count++ {
		size += len(s.queue[count])
	}
	batch = append(batch, s.queue[:count]...)
	s.queue = slices.Delete(s.queue, 0, count)
	return batch
}

// requeueUnwritten returns to the queue the messages of batch whose frames end after writtenSize bytes.
func (s *sender) requeueUnwritten(batch [][]byte, writtenSize int) {
	for len(batch) > 0 && writtenSize >= 4+len(batch[0]) {
		writtenSize -= 4 + len(batch[0])
		batch = batch[1:]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = slices.Insert(s.queue, 0, batch...)
	s.dropOldest()
}

// writeConnection writes index, then each batch with one call, until a write fails.
func (s *sender) writeConnection(connection net.Conn, index int) {
	buffer := binary.LittleEndian.AppendUint32(nil, uint32(index))
	if _, err := connection.Write(buffer); err != nil {
		return
	}
	var batch [][]byte
	for {
		batch, buffer = s.takeBatch(batch[:0]), buffer[:0]
		for _, message := range batch {
			buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(message))), message...)
		}
		if writtenSize, err := connection.Write(buffer); err != nil {
			s.requeueUnwritten(batch, writtenSize)
			return
		}
	}
}
