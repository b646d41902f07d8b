package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// beaconClient calls the standard beacon API of the node.
type beaconClient struct {
	client  http.Client
	baseURL string
}

type blockHeader struct {
	Slot          int    `json:"slot,string"`
	ProposerIndex int    `json:"proposer_index,string"`
	ParentRoot    string `json:"parent_root"`
	StateRoot     string `json:"state_root"`
}

type checkpoint struct {
	Epoch int `json:"epoch,string"`
	Root  string
}

// sendRequest returns the body of a successful response.
func (api *beaconClient) sendRequest(method, path string, header http.Header, body []byte) ([]byte, error) {
	request, err := http.NewRequest(method, api.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := api.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has the status %d: %.200q", path, response.StatusCode, content)
	}
	return content, err
}

func (api *beaconClient) fetchSSZ(path string) ([]byte, error) {
	return api.sendRequest(http.MethodGet, path, http.Header{"Accept": {"application/octet-stream"}}, nil)
}

// fetchData decodes the `data` member of the response for path into data.
func (api *beaconClient) fetchData(path string, data any) error {
	content, err := api.sendRequest(http.MethodGet, path, http.Header{}, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, &struct{ Data any }{data})
}

func (api *beaconClient) postJSON(path, fork string, document any) error {
	body, err := json.Marshal(document)
	if err == nil {
		header := http.Header{"Content-Type": {"application/json"}, "Eth-Consensus-Version": {fork}}
		_, err = api.sendRequest(http.MethodPost, path, header, body)
	}
	return err
}

func (api *beaconClient) fetchHeader(blockID string) (header blockHeader, root string, err error) {
	var data struct {
		Root   string
		Header struct{ Message blockHeader }
	}
	err = api.fetchData("/eth/v1/beacon/headers/"+blockID, &data)
	return data.Header.Message, data.Root, err
}

func (api *beaconClient) fetchFinalizedCheckpoint() (checkpoint, error) {
	var data struct{ Finalized checkpoint }
	err := api.fetchData("/eth/v1/beacon/states/head/finality_checkpoints", &data)
	return data.Finalized, err
}
