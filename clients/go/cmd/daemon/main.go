// Command daemon is the client as a native program, with the interface of spec/abi.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"strings"

	"clients/go/core"
)

func main() {
	log.SetFlags(0)
	index := flag.Int("index", -1, "this node's index")
	genesisPath := flag.String("genesis", "", "the file with the encoded genesis")
	dataDirectory := flag.String("data-dir", "", "the existing directory of the node's files")
	peers := flag.String("peers", "", "every node's IPv4 address and port, by index, separated by commas")
	flag.Parse()
	if *genesisPath == "" || *dataDirectory == "" || *peers == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	log.Fatal(runDaemon(*index, *genesisPath, *dataDirectory, *peers))
}

// runDaemon returns only on an error.
func runDaemon(index int, genesisPath, dataDirectory, peers string) error {
	genesis, err := os.ReadFile(genesisPath)
	if err != nil {
		return fmt.Errorf("--genesis: %w", err)
	}
	nodeCount, err := core.CountNodes(genesis)
	if err != nil {
		return fmt.Errorf("--genesis %q: %w", genesisPath, err)
	}
	if index < 0 || index >= nodeCount {
		return fmt.Errorf("--index is %d, expected 0 to %d", index, nodeCount-1)
	}
	addresses, err := parsePeers(peers, nodeCount)
	if err != nil {
		return fmt.Errorf("--peers: %w", err)
	}
	// Listening comes first, so that a second instance of this node fails before it writes a file.
	listener, err := net.ListenTCP("tcp4", addresses[index])
	if err != nil {
		return err
	}
	d := &daemon{senders: make([]*sender, nodeCount)}
	contents, err := d.openFiles(dataDirectory)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	for peer, address := range addresses {
		if peer != index {
			d.senders[peer] = startSender(index, address)
		}
	}
	d.mutex.Lock()
	d.node, err = core.StartNode(d, index, genesis, contents)
	d.mutex.Unlock()
	if err != nil {
		return err
	}
	return d.acceptConnections(listener)
}

func parsePeers(peers string, nodeCount int) ([]*net.TCPAddr, error) {
	var addresses []*net.TCPAddr
	for entry := range strings.SplitSeq(peers, ",") {
		address, err := netip.ParseAddrPort(strings.TrimSpace(entry))
		if err != nil || !address.Addr().Is4() {
			return nil, fmt.Errorf("%q is not an IPv4 address and port", entry)
		}
		addresses = append(addresses, net.TCPAddrFromAddrPort(address))
	}
	if len(addresses) != nodeCount {
		return nil, fmt.Errorf("%d addresses, but the genesis has %d nodes", len(addresses), nodeCount)
	}
	return addresses, nil
}
