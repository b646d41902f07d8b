package main

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
)

// store is a node's head, and the contents of its fork choice.
type store struct {
	Head      string     `json:"-"`
	Justified checkpoint `json:"justified_checkpoint"`
	Finalized checkpoint `json:"finalized_checkpoint"`
	Nodes     []struct {
		Root   string `json:"block_root"`
		Weight uint64 `json:"weight,string"`
	} `json:"fork_choice_nodes"`
}

func (api *beaconClient) fetchStore() (result store, err error) {
	content, err := api.sendRequest(http.MethodGet, "/eth/v1/debug/fork_choice", http.Header{}, nil)
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err == nil {
		_, result.Head, err = api.fetchHeader("head")
	}
	return result, err
}

func decodeRoot(text string) []byte {
	root, _ := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	return padChunk(root[:min(len(root), chunkSize)])
}

// encodeContents returns the layout that forkhunt/protocols/ethereum/fork_choice.py reads.
func (contents store) encodeContents(slot, startSlot int) []byte {
	encoded := slices.Concat(
		encodeUint64(uint64(slot)), encodeUint64(uint64(startSlot)), decodeRoot(contents.Head),
		encodeUint64(uint64(contents.Justified.Epoch)), decodeRoot(contents.Justified.Root),
		encodeUint64(uint64(contents.Finalized.Epoch)), decodeRoot(contents.Finalized.Root),
	)
	for _, node := range contents.Nodes {
		encoded = append(append(encoded, decodeRoot(node.Root)...), encodeUint64(node.Weight)...)
	}
	return encoded
}
