// The daemon of docs/daemons.md: a replicated log on hashicorp/raft and bolt. It knows nothing of forkhunt.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// A ledger is the count and the hash of all applied commands.
type ledger struct {
	Count int
	Hash  [32]byte
}

func (state *ledger) Apply(entry *raft.Log) any {
	state.Count++
	state.Hash = sha256.Sum256(append(state.Hash[:], entry.Data...))
	log.Printf("applied count=%d hash=%x", state.Count, state.Hash)
	return nil
}

func (state *ledger) Snapshot() (raft.FSMSnapshot, error) { return *state, nil }

func (state *ledger) Restore(source io.ReadCloser) error {
	return json.NewDecoder(source).Decode(state)
}

func (state ledger) Persist(sink raft.SnapshotSink) error {
	if err := json.NewEncoder(sink).Encode(state); err != nil {
		return err
	}
	return sink.Close()
}

func (ledger) Release() {}

func require[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	address := flag.String("address", "", "this node's host:port")
	members := flag.String("members", "", "the addresses of all nodes, comma-separated")
	directory := flag.String("data-dir", "", "an existing directory")
	noSync := flag.Bool("no-sync", false, "do not sync the log")
	flag.Parse()

	config := raft.DefaultConfig()
	config.LocalID, config.LogLevel = raft.ServerID(*address), "INFO"
	config.SnapshotInterval, config.SnapshotThreshold, config.TrailingLogs = time.Second, 4, 2
	options := raftboltdb.Options{Path: filepath.Join(*directory, "raft.db"), NoSync: *noSync}
	store := require(raftboltdb.New(options))
	snapshots := require(raft.NewFileSnapshotStore(*directory, 2, os.Stderr))
	transport := require(raft.NewTCPTransport(*address, nil, 3, 5*time.Second, os.Stderr))
	node := require(raft.NewRaft(config, &ledger{}, store, store, snapshots, transport))
	var servers []raft.Server
	for member := range strings.SplitSeq(*members, ",") {
		servers = append(servers, raft.Server{ID: raft.ServerID(member), Address: raft.ServerAddress(member)})
	}
	// This fails without effect if the node already has state.
	node.BootstrapCluster(raft.Configuration{Servers: servers})

	http.HandleFunc("POST /apply", func(writer http.ResponseWriter, request *http.Request) {
		if err := node.Apply(require(io.ReadAll(request.Body)), time.Second).Error(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", nil))
}
