package core

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

const tickMillis = 10

type delivery struct {
	source, destination int
	message             []byte
}

// A cluster runs nodes in simulated time, and checks agreement and that no node equivocates.
type cluster struct {
	t        *testing.T
	random   *rand.Rand
	genesis  []byte
	hosts    []*memoryHost
	nodes    []*Node // nil while crashed
	tick     int
	inFlight map[int][]delivery // by tick
	values   map[uint64][]byte
	signed   map[string][]byte // by signer and header
}

func newCluster(t *testing.T, seed uint64) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		inFlight: map[int][]delivery{}, values: map[uint64][]byte{}, signed: map[string][]byte{},
	}
	stakes := make([]uint64, 4+seed%4)
	var accounts []account
	for i := range stakes {
		stakes[i] = 10 + c.random.Uint64N(5)
		accounts = append(accounts, account{address: formatNodeAddress(i), balance: 1000})
	}
	c.genesis = encodeGenesis(50, 5, stakes, accounts...)
	for i := range stakes {
		c.hosts = append(c.hosts, newMemoryHost())
		c.nodes = append(c.nodes, c.hosts[i].startNode(t, i, c.genesis))
	}
	return c
}

func (c *cluster) runTick(injectFaults bool) {
	c.tick++
	for _, d := range c.inFlight[c.tick] {
		if n := c.nodes[d.destination]; n != nil && !(injectFaults && c.random.IntN(8) == 0) {
			n.HandleMessage(d.source, d.message)
			if injectFaults && c.random.IntN(4) == 0 {
				corrupted := bytes.Clone(d.message)
				corrupted[c.random.IntN(len(corrupted))] ^= 1 << c.random.IntN(8)
				n.HandleMessage(d.source, corrupted)
			}
		}
	}
	delete(c.inFlight, c.tick)
	for i, h := range c.hosts {
		h.now += tickMillis
		if c.nodes[i] == nil {
			if c.random.IntN(30) != 0 {
				continue
			}
			c.nodes[i] = h.startNode(c.t, i, c.genesis)
		}
		for timer := range TimerCount {
			if deadline := h.deadlines[timer]; deadline != 0 && deadline <= h.now {
				h.deadlines[timer] = 0
				c.nodes[i].HandleTimer(timer)
			}
		}
		if c.random.IntN(40) == 0 {
			c.submitTransaction(c.nodes[i])
		}
		c.collectOutputs(i)
		if h.outputBudget == 0 {
			c.crashNode(i)
		} else if injectFaults && h.outputBudget < 0 && c.random.IntN(200) == 0 {
			h.outputBudget = 1 + c.random.IntN(12)
		}
	}
}

// crashNode simulates a power loss: each file is current, torn in its unsynced part, or as last synced.
func (c *cluster) crashNode(index int) {
	c.nodes[index] = nil
	h := c.hosts[index]
	for file, synced := range h.syncedFiles {
		if current := h.files[file]; bytes.HasPrefix(current, synced) {
			h.files[file] = bytes.Clone(current[:len(synced)+c.random.IntN(len(current)-len(synced)+1)])
		} else if c.random.IntN(2) == 0 {
			h.files[file] = bytes.Clone(synced)
		}
	}
	h.syncedFiles = h.files
}

func (c *cluster) submitTransaction(n *Node) {
	sender := formatNodeAddress(c.random.IntN(len(c.nodes)))
	var nonce uint64
	if a := n.ledger.accounts.findAccount([]byte(sender)); a != nil {
		nonce = a.nonce
	}
	var steps [][]byte
	for range 1 + c.random.IntN(2) {
		address := formatNodeAddress(c.random.IntN(len(c.nodes) + 2))
		steps = append(steps, encodeStep(stepKind(1+c.random.IntN(4)), address, c.random.Uint64N(8)))
	}
	n.HandleSubmission(encodeTransaction(sender, nonce, c.random.Uint64N(3), maxU64, steps...))
}

func (c *cluster) collectOutputs(source int) {
	h := c.hosts[source]
	for _, sent := range h.sent {
		if messageType(sent.message[0]) <= typePrecommit {
			key := string(sent.message[:headerSize+1])
			if earlier, ok := c.signed[key]; ok && !bytes.Equal(earlier, sent.message) {
				c.t.Fatalf("node %d sent both %x and %x", source, earlier, sent.message)
			}
			c.signed[key] = sent.message
		}
		for destination := range c.nodes {
			if destination != source && (sent.destination == Broadcast || sent.destination == destination) {
				arrival := c.tick + 1 + c.random.IntN(8)
				c.inFlight[arrival] = append(c.inFlight[arrival], delivery{source, destination, sent.message})
			}
		}
	}
	for _, f := range h.finalized {
		if earlier, ok := c.values[f.height]; ok && !bytes.Equal(earlier, f.value) {
			c.t.Fatalf("node %d finalized %x at height %d, expected %x", source, f.value, f.height, earlier)
		}
		c.values[f.height] = f.value
	}
	h.sent, h.finalized = nil, nil
}

func TestClusterAgreesUnderFaults(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newCluster(t, seed)
			for range 3000 {
				c.runTick(true)
			}
			expectedHeight := uint64(len(c.values) + 5)
			for range 3000 {
				c.runTick(false)
			}
			for i, h := range c.hosts {
				if h.state.height < expectedHeight {
					t.Errorf("node %d is in state %+v, expected height %d or above", i, h.state, expectedHeight)
				}
			}
		})
	}
}
