// A daemon that tests the simulated network. It sends a random stream on two connections to each of two
// ports of each peer, which echoes it. A height is final when every stream has returned one more chunk.
package main

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	peers     = flag.String("peers", "", "comma-separated hosts")
	chunkSize = flag.Int("chunk", 100_000, "bytes for each height and stream")
	readDelay = flag.Duration("read-delay", 0, "how long an accepted connection is not read")
	prefix    = flag.String("prefix", "value", "of finalized values")
	vote      = flag.Bool("vote", false, "log a random vote at start-up")
	tear      = flag.Bool("tear", false, "log the size of a file, and append to it without a sync")
	zeros     = flag.Bool("zeros", false, "log the content of a file, and write it with 40 MB of zeros")
	height    atomic.Int64
)

func serveEcho(port string) {
	listener, err := net.Listen("tcp4", ":"+port)
	if err != nil {
		panic(err)
	}
	for {
		connection, _ := listener.Accept()
		go func() {
			defer connection.Close()
			time.Sleep(*readDelay)
			io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection})
		}()
	}
}

func exchangeChunk(connection net.Conn) error {
	sent, received := make([]byte, *chunkSize), make([]byte, *chunkSize)
	rand.Read(sent)
	go func() {
		start := time.Now()
		if _, err := connection.Write(sent); err == nil {
			log.Printf("write took %d ms", time.Since(start).Milliseconds())
		}
	}()
	if _, err := io.ReadFull(connection, received); err != nil {
		return err
	}
	if !bytes.Equal(sent, received) {
		panic("the stream changed")
	}
	return nil
}

func exchangeReliably(address string, connection *net.Conn) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		var err error
		if *connection == nil {
			*connection, err = net.Dial("tcp4", address)
		}
		if err == nil {
			if err = exchangeChunk(*connection); err == nil {
				return
			}
			(*connection).Close()
		}
		*connection = nil
		log.Print("error: ", err)
	}
}

func serveHTTP() {
	http.HandleFunc("/value", func(writer http.ResponseWriter, request *http.Request) {
		if number, _ := strconv.ParseInt(request.FormValue("height"), 10, 64); number > height.Load() {
			http.NotFound(writer, request)
		} else {
			fmt.Fprintf(writer, `{"result": [{"value": "%s%d"}], "time": "%s", "empty": ""}`, *prefix, number, time.Now())
		}
	})
	http.HandleFunc("/text", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "text") })
	http.HandleFunc("POST /submit", func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		log.Printf("transaction %s", body)
	})
	http.ListenAndServe("127.0.0.1:80", nil)
}

func checkLocalNetwork() {
	_, refused := net.Dial("tcp4", "127.0.0.1:9")
	_, unreachable := net.Dial("tcp4", "10.0.0.200:7001")
	local, _ := net.Dial("tcp4", "127.0.0.1:7001")
	local.Write([]byte("loopback"))
	local.(*net.TCPConn).CloseWrite()
	echoed, _ := io.ReadAll(local)
	log.Printf("local: %s; %v; %v", echoed, refused, unreachable)
}

func checkPeer(host string) {
	_, refused := net.Dial("tcp4", host+":9")
	var echoed []byte
	if remote, err := net.Dial("tcp4", host+":7001"); err == nil {
		remote.Write([]byte("half-closed"))
		remote.(*net.TCPConn).CloseWrite()
		echoed, _ = io.ReadAll(remote)
	}
	log.Printf("remote: %s; %v", echoed, refused)
}

func exchangeDatagrams(host string) {
	socket, _ := net.ListenPacket("udp4", ":7003")
	socket.WriteTo([]byte("ping"), &net.UDPAddr{IP: net.ParseIP(host), Port: 7003})
	buffer := make([]byte, 16)
	size, source, _ := socket.ReadFrom(buffer)
	log.Printf("datagram %s from %s", buffer[:size], source)
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	content, _ := os.ReadFile("/etc/echo.conf")
	log.Printf("file: %s; variable: %s", content, os.Getenv("ECHO_NAME"))
	if *vote {
		log.Printf("voted for %s in round 1", rand.Text())
	}
	if *tear {
		file, _ := os.OpenFile("/tmp/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		size, _ := file.Seek(0, io.SeekEnd)
		log.Printf("size %d", size)
		file.Write(bytes.Repeat([]byte{1}, 100))
		file.Sync()
		file.Write(bytes.Repeat([]byte{1}, 4900))
	}
	if *zeros {
		content, _ := os.ReadFile("/tmp/sparse")
		log.Printf("sparse %d %s", len(content), bytes.TrimRight(content, "\x00"))
		file, _ := os.Create("/tmp/sparse")
		file.Write(append([]byte("data"), make([]byte, 40_000_000)...))
		file.Sync()
	}
	hosts := strings.Split(*peers, ",")
	go serveEcho("7001")
	go serveEcho("7002")
	go serveHTTP()
	time.Sleep(time.Millisecond)
	go checkLocalNetwork()
	go checkPeer(hosts[0])
	go exchangeDatagrams(hosts[0])
	connections := make([]net.Conn, 4*len(hosts))
	for {
		var group sync.WaitGroup
		for index := range connections {
			address := fmt.Sprintf("%s:%d", hosts[index/4], 7001+index%2)
			group.Go(func() { exchangeReliably(address, &connections[index]) })
		}
		group.Wait()
		log.Printf("finalized %d as %s%[1]d", height.Add(1), *prefix)
	}
}
