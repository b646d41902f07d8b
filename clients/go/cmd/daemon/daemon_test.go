package main

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"clients/go/core"
)

func TestSenderQueuesNewestMessagesAndRequeuesAfterFailure(t *testing.T) {
	s := newSender()
	for i := range uint32(maxQueuedMessages + 10) {
		s.enqueueMessage(binary.LittleEndian.AppendUint32(nil, i))
	}
	local, remote := net.Pipe()
	// The index, one frame and half of the next.
	received := make([]byte, 4+8+4)
	go func() {
		io.ReadFull(remote, received)
		remote.Close()
	}()
	s.writeConnection(local, 2)
	if expected := "\x02\x00\x00\x00\x04\x00\x00\x00\x0a\x00\x00\x00\x04\x00\x00\x00"; string(received) != expected {
		t.Errorf("received = %x, expected %x", received, expected)
	}
	if len(s.queue) != maxQueuedMessages-1 || s.queue[0][0] != 11 {
		t.Errorf("queue has %d messages from %x, expected 1023 from 0b000000", len(s.queue), s.queue[0])
	}
}

func TestReceiverClosesOnFramingError(t *testing.T) {
	for name, words := range map[string][]uint32{
		"unknown index":   {4},
		"oversized frame": {1, core.MaxMessageSize + 1},
	} {
		local, remote := net.Pipe()
		d := &daemon{senders: make([]*sender, 4)}
		go d.readConnection(local)
		remote.SetDeadline(time.Now().Add(5 * time.Second))
		binary.Write(remote, binary.LittleEndian, words)
		if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("%s: read error = %v, expected EOF", name, err)
		}
	}
}
