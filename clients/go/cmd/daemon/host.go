package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"clients/go/core"
)

// A daemon is the core.Host of a native node. The node calls its Host methods with mutex held.
type daemon struct {
	mutex   sync.Mutex
	node    *core.Node
	senders []*sender // by node index; nil for this node
	files   [core.FileCount]*os.File
	timers  [core.TimerCount]*time.Timer
}

// exitOnError stops the node, because it must not send after a failed write, sync or report.
func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// openFiles opens or creates the files in directory, and returns their contents.
func (d *daemon) openFiles(directory string) (contents [core.FileCount][]byte, err error) {
	for file := range d.files {
		d.files[file], err = os.OpenFile(filepath.Join(directory, strconv.Itoa(file)), os.O_RDWR|os.O_CREATE, 0o644)
		if err != nil {
			return contents, err
		}
		if contents[file], err = io.ReadAll(d.files[file]); err != nil {
			return contents, err
		}
	}
	handle, err := os.Open(directory)
	if err != nil {
		return contents, err
	}
	defer handle.Close()
	return contents, handle.Sync()
}

func (d *daemon) SendMessage(destination int, message []byte) {
	message = bytes.Clone(message)
	for peer, s := range d.senders {
		if s != nil && (destination == peer || destination == core.Broadcast) {
			s.enqueueMessage(message)
		}
	}
}

func (d *daemon) SetTimer(id core.Timer, delayMillis uint64) {
	d.CancelTimer(id)
	var timer *time.Timer
	timer = time.AfterFunc(time.Duration(delayMillis)*time.Millisecond, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		// The node may have replaced or cancelled the timer while this waited for the mutex.
		if d.timers[id] == timer {
			d.timers[id] = nil
			d.node.HandleTimer(id)
		}
	})
	d.timers[id] = timer
}

func (d *daemon) CancelTimer(id core.Timer) {
	if timer := d.timers[id]; timer != nil {
		timer.Stop()
		d.timers[id] = nil
	}
}

func (d *daemon) WriteFile(file core.File, offset uint64, data []byte) {
	_, err := d.files[file].WriteAt(data, int64(offset))
	exitOnError(err)
}

func (d *daemon) TruncateFile(file core.File, length uint64) {
	exitOnError(d.files[file].Truncate(int64(length)))
}

func (d *daemon) SyncFile(file core.File) {
	exitOnError(d.files[file].Sync())
}

func (d *daemon) ReportFinalized(height uint64, value []byte, weights []uint64, detail []byte) {
	var list []byte
	for i, weight := range weights {
		if i > 0 {
			list = append(list, ',')
		}
		list = strconv.AppendUint(list, weight, 10)
	}
	_, err := fmt.Printf("finalized height=%d value=%x weights=%s detail=%x\n", height, value, list, detail)
	exitOnError(err)
}

func (d *daemon) ReportState(height uint64, round, code uint32) {
	_, err := fmt.Printf("state height=%d round=%d code=%d\n", height, round, code)
	exitOnError(err)
}

func (d *daemon) ReadWallClock() int64 {
	return time.Now().UnixMilli()
}
