// Package s3test runs SeaweedFS, an S3-compatible server, on loopback.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ledgersync/internal/testutil"
)

// The credentials of the server, and its two buckets. Anyone may read PublicBucket.
const (
	AccessKey     = "TESTACCESSKEY"
	SecretKey     = "testsecretkey"
	PrivateBucket = "private"
	PublicBucket  = "public"
)

// Server is a running server.
type Server struct{ Endpoint string }

// listenOnUnassignedPort returns a listener below the kernel's ephemeral ports, so that
// no other socket is given its port between its close and the server's start.
func listenOnUnassignedPort(t testing.TB) (listener net.Listener) {
	const firstPort, portCount = 10_000, 20_000
	testutil.WaitUntil(t, "a port is free", func() bool {
		var err error
		listener, err = net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(firstPort+rand.N(portCount)))
		return err == nil
	})
	return listener
}

// Start starts a server that ends with the test, or skips the test without the program weed.
func Start(t testing.TB) (server *Server) {
	t.Helper()
	testutil.WaitUntil(t, "the server has its ports", func() bool {
		server = startOnNewPorts(t)
		return server != nil
	})
	return server
}

// startOnNewPorts returns nil if another process has bound one of the ports first. SeaweedFS cannot inherit a socket.
func startOnNewPorts(t testing.TB) *Server {
	t.Helper()
	program, directory := testutil.FindTool(t, "weed"), t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "anonymous", "actions": ["Read:%[3]s", "List:%[3]s"]},
		{"name": "test", "credentials": [{"accessKey": %[1]q, "secretKey": %[2]q}], "actions": ["Admin", "Read", "List", "Write"]}]}`, AccessKey, SecretKey, PublicBucket)
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"-logdir=" + directory, "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=1MiB", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"}
	var listeners []net.Listener
	var server Server
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		listener := listenOnUnassignedPort(t)
		listeners, server.Endpoint = append(listeners, listener), "http://"+listener.Addr().String()
		arguments = append(arguments, "-"+name+"="+strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		listener.Close()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var log bytes.Buffer
	command := exec.CommandContext(ctx, program, append(arguments, "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")...)
	command.Dir, command.Stderr, command.Env = directory, &log, []string{"HOME=" + directory}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	hasLostPort := false
	exited := make(chan struct{})
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	t.Cleanup(func() {
		cancel()
		<-exited
		if !hasLostPort { // Otherwise a socket may be that of another server.
			removeSockets(listeners)
		}
	})
	client := s3.New(s3.Options{
		BaseEndpoint: &server.Endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(AccessKey, SecretKey, ""),
	})
	for _, bucket := range []string{PrivateBucket, PublicBucket} {
		testutil.WaitUntil(t, "the bucket "+bucket, func() bool {
			select {
			case <-exited:
				if hasLostPort = strings.Contains(log.String(), "address already in use"); !hasLostPort {
					t.Fatalf("SeaweedFS ended:\n%s", log.String())
				}
				return true
			default:
			}
			_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(bucket)})
			return err == nil
		})
	}
	if hasLostPort {
		return nil
	}
	return &server
}

// removeSockets removes the Unix sockets that SeaweedFS has created for the ports of listeners, whatever TMPDIR is.
func removeSockets(listeners []net.Listener) {
	for _, listener := range listeners {
		paths, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", listener.Addr().(*net.TCPAddr).Port))
		for _, path := range paths {
			_ = os.Remove(path)
		}
	}
}

// GetURL returns the URL of a prefix, with the server as its endpoint.
func (s *Server) GetURL(bucket, prefix string) string {
	return "s3://" + bucket + "/" + prefix + "?endpoint=" + s.Endpoint
}

// SetEnvironment gives this process and its children the server's credentials
// and endpoint, and no other source of either. The test must not be parallel.
func (s *Server) SetEnvironment(t testing.TB) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": AccessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_ENDPOINT_URL_S3": s.Endpoint,
		"AWS_ENDPOINT_URL": s.Endpoint, "AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
		"AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_CONTAINER_CREDENTIALS_FULL_URI": "", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "",
	} {
		t.Setenv(name, value)
	}
}
