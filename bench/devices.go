package main

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"time"
)

const (
	transferBytes   = 1 << 20
	diskWriterCount = 8
	minDiskBytes    = 256 << 20
)

// measureDisk returns the bytes a second that concurrent sequential writers make durable,
// over about totalBytes.
func measureDisk(parentDirectory string, totalBytes float64) (float64, error) {
	directory, err := os.MkdirTemp(parentDirectory, "disk-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	block := make([]byte, transferBytes)
	rand.Read(block)
	fileBytes := int(max(totalBytes, minDiskBytes)) / diskWriterCount
	start := time.Now()
	err = runInParallel(diskWriterCount, func(int) error {
		file, err := os.CreateTemp(directory, "")
		if err != nil {
			return err
		}
		for writtenBytes := 0; writtenBytes < fileBytes && err == nil; writtenBytes += len(block) {
			_, err = file.Write(block)
		}
		return errors.Join(err, file.Sync(), file.Close())
	})
	return float64(diskWriterCount*fileBytes) / time.Since(start).Seconds(), err
}

// measureLoopback returns the bytes a second of one TCP connection for each core.
func measureLoopback() (float64, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	connections := make(chan net.Conn, 1<<16)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{connection}, make([]byte, transferBytes))
			}()
		}
	}()
	block := make([]byte, transferBytes)
	amount, elapsed, _, err := runOnAllCores(func() step {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return func() (int, error) { return 0, err }
		}
		connections <- connection
		return func() (int, error) { return connection.Write(block) }
	})
	close(connections)
	for connection := range connections {
		connection.Close()
	}
	return amount / elapsed.Seconds(), err
}
