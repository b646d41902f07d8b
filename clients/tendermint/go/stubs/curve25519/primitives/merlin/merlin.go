// Package merlin declares what CometBFT's transport needs to compile. The adapter opens no connection.
package merlin

import "errors"

type Transcript struct{}

func NewTranscript(string) *Transcript           { panic(errors.ErrUnsupported) }
func (*Transcript) AppendMessage(string, []byte) {}
func (*Transcript) ExtractBytes([]byte, string)  {}
