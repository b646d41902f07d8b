// Package db declares what CometBFT needs to compile. The real module's backends do not build for WASI,
// and the adapter opens no database.
package db

import "errors"

type BackendType string

type DB interface {
	Get(key []byte) ([]byte, error)
	Has(key []byte) (bool, error)
	Set(key, value []byte) error
	SetSync(key, value []byte) error
	Delete(key []byte) error
	DeleteSync(key []byte) error
	Iterator(start, end []byte) (Iterator, error)
	NewBatch() Batch
	Compact(start, end []byte) error
	Close() error
}

type Batch interface {
	Set(key, value []byte) error
	Delete(key []byte) error
	Write() error
	WriteSync() error
	Close() error
}

type Iterator interface {
	Valid() bool
	Next()
	Key() []byte
	Value() []byte
	Error() error
	Close() error
}

func NewDB(string, BackendType, string) (DB, error) { return nil, errors.ErrUnsupported }
func NewPebbleDB(string, string) (DB, error)        { return nil, errors.ErrUnsupported }
func IteratePrefix(DB, []byte) (Iterator, error)    { return nil, errors.ErrUnsupported }
func NewMemDB() DB                                  { panic(errors.ErrUnsupported) }
