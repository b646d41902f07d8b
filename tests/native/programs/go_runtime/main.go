// Needs Go's monitor thread, or logs. The first argument selects the case.
package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type logger struct{ name string }

// Its large frame makes the stack of a new goroutine grow.
//
//go:noinline
func (l *logger) Debug(message string, values ...any) {
	var buffer [1 << 15]byte
	fmt.Println(l.name, string(buffer[:copy(buffer[:], message)]), values)
}

func logMessages() {
	for _, message := range []string{"", "got", "gossip", "gossip: 1", "gossiq", "a gossip", "vote sent", "vote seen"} {
		done := make(chan bool)
		go func() {
			(&logger{"debug"}).Debug(message, len(message))
			close(done)
		}()
		<-done
	}
	content, _ := os.ReadFile("/proc/self/exe")
	fmt.Printf("file %x\n", sha256.Sum256(content))
}

// Calls `wait`, which holds the only processor until another goroutine has called `release`.
func measureWait(wait, release func()) {
	time.Sleep(100 * time.Millisecond)
	start := time.Now()
	time.AfterFunc(time.Millisecond, release)
	wait()
	fmt.Println("waited", time.Since(start).Milliseconds())
}

func main() {
	runtime.GOMAXPROCS(1)
	var ends [2]int
	var word uint32
	syscall.Pipe(ends[:])
	writePipe := func() { syscall.Write(ends[1], []byte{0}) }
	switch os.Args[1] {
	case "log":
		logMessages()
	case "late_log":
		time.Sleep(50 * time.Millisecond)
		logMessages()
	case "read":
		measureWait(func() { syscall.Read(ends[0], make([]byte, 1)) }, writePipe)
	case "epoll":
		epoll, _ := syscall.EpollCreate1(0)
		event := syscall.EpollEvent{Events: syscall.EPOLLIN}
		syscall.EpollCtl(epoll, syscall.EPOLL_CTL_ADD, ends[0], &event)
		measureWait(func() {
			syscall.Syscall6(syscall.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&event)), 1, 5000, 0, 0)
		}, writePipe)
	case "futex":
		call := func(operation, value uintptr) {
			syscall.Syscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&word)), operation, value, 0, 0, 0)
		}
		measureWait(func() { call(128, 0) }, func() { call(129, 1) })
	case "spin", "poll_clock":
		measureWait(func() {
			for atomic.LoadUint32(&word) == 0 {
				if os.Args[1] == "poll_clock" {
					time.Now()
				}
			}
		}, func() { atomic.StoreUint32(&word, 1) })
	case "tick":
		for range 200 {
			time.Sleep(5 * time.Millisecond)
			syscall.Close(-1)
		}
	}
	fmt.Println("height=1 value=done\nheight=2 value=done")
	time.Sleep(time.Hour)
}
