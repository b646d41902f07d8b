package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"time"

	"clients/go/core"
)

// userIndex is the sender index of a connection whose frames are submitted transactions.
const userIndex = 0xFFFFFFFF

func (d *daemon) acceptConnections(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			go d.readConnection(connection)
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// Exhaustion of descriptors or memory ends when other connections close.
			log.Print(err)
			time.Sleep(minRetryDelay)
		}
	}
}

// readConnection passes frames to the node until the connection ends or breaks the framing rules.
func (d *daemon) readConnection(connection net.Conn) {
	defer connection.Close()
	input := bufio.NewReaderSize(connection, 16<<10)
	peer, err := readU32(input)
	if err != nil || peer != userIndex && peer >= uint32(len(d.senders)) {
		return
	}
	var frame []byte
	for {
		length, err := readU32(input)
		if err != nil || length > core.MaxMessageSize {
			return
		}
		frame = slices.Grow(frame[:0], int(length))[:length]
		if _, err := io.ReadFull(input, frame); err != nil {
			return
		}
		d.mutex.Lock()
		if peer == userIndex {
			d.node.HandleSubmission(frame)
		} else {
			d.node.HandleMessage(int(peer), frame)
		}
		d.mutex.Unlock()
	}
}

func readU32(input *bufio.Reader) (uint32, error) {
	b, err := input.Peek(4)
	if err != nil {
		return 0, err
	}
	value := binary.LittleEndian.Uint32(b)
	_, err = input.Discard(4)
	return value, err
}
