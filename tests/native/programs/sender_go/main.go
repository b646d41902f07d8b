// As sender.c, with a topic. Each send starts on a small stack, which grows and moves during the call.
package main

import (
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"time"
)

type link struct {
	node       int
	connection *net.UDPConn
}

//go:noinline
func growStack(depth int) byte {
	var padding [1024]byte
	if depth > 0 {
		padding[depth] = growStack(depth - 1)
	}
	return padding[depth/2]
}

//go:noinline
func (l *link) publish(topic string, data []byte) error {
	var padding [8192]byte
	padding[len(topic)] = growStack(64)
	runtime.GC()
	address := &net.UDPAddr{IP: net.IPv4(10, 0, 0, byte(l.node+1)+padding[len(data)]), Port: 7000}
	_, err := l.connection.WriteToUDP(data, address)
	return err
}

func main() {
	ownIndex, _ := strconv.Atoi(os.Args[1])
	nodeCount, _ := strconv.Atoi(os.Args[2])
	connection, _ := net.ListenUDP("udp4", &net.UDPAddr{Port: 7000})
	go func() {
		for buffer := make([]byte, 256); ; {
			size, source, _ := connection.ReadFromUDP(buffer)
			fmt.Printf("from %d: %x\n", source.IP.To4()[3]-1, buffer[:size])
		}
	}()
	for height := 1; ; height++ {
		for node := range nodeCount {
			go func() {
				note := []byte{0x08, byte(height), 0x10, byte(ownIndex + 1), 0x1A, 2, 'h', 'i'}
				if peer := (link{node, connection}); node != ownIndex && peer.publish("/v1/note", note) != nil {
					panic("the send failed")
				}
			}()
		}
		time.Sleep(100 * time.Millisecond)
		fmt.Printf("height=%d value=v\n", height)
	}
}
