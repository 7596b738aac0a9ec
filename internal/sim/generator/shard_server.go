package generator

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"ledgersync/internal/sim/scenario"
)

// maxOffersBytes bounds an encoded makerOffers.
const maxOffersBytes = 16 << 20

// shardServer signs one shard's share of the transactions, and keeps its files.
type shardServer struct {
	directory, passphrase string
	shard                 Shard
	files                 *meteredSink
	signer                *signer
	hasClient             atomic.Bool
	// manifest is set once the shard is complete.
	manifest atomic.Pointer[Manifest]
	finish   context.CancelCauseFunc
}

// ServeShard is GenerateShard without the closing of ledgers, which one GenerateWithShards does for all shards.
// It serves that on listener until the shard is complete or the client is gone. Any client may write the shard's files.
func ServeShard(ctx context.Context, parameters scenario.Chain, shard Shard, directory string, listener net.Listener) (*Manifest, error) {
	defer listener.Close()
	lock, err := claimDirectory(directory, parameters, shard)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	s := &shardServer{
		directory: directory, passphrase: GetPassphrase(parameters), shard: shard,
		files: &meteredSink{fileSink: newChainSink(directory, shard)}, signer: startSigner(StreamOptions{Chain: parameters}, shard),
	}
	defer s.signer.close()
	ctx, s.finish = context.WithCancelCause(ctx)
	mux := http.NewServeMux()
	mux.Handle("GET "+batchesPath, s.newHandler(s.sendBatches))
	mux.Handle("PUT "+offersPath, s.newHandler(s.receiveOffers))
	mux.Handle("PUT "+filesPath+"{path...}", s.newHandler(s.receiveFile))
	mux.Handle("PUT "+summaryPath, s.newHandler(s.receiveSummary))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { s.finish(server.Serve(listener)) }()
	<-ctx.Done()
	defer server.Close()
	if manifest := s.manifest.Load(); manifest != nil {
		return manifest, nil
	}
	return nil, fmt.Errorf("shard %s is incomplete: %w", &shard, context.Cause(ctx))
}

// newHandler refuses a client of another chain or shard, and replies with the error of handle.
func (s *shardServer) newHandler(handle func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("passphrase") != s.passphrase || query.Get("shard") != s.shard.String() {
			message := fmt.Sprintf("it is shard %s of the network '%s'; check --scenario and the order of --peer", &s.shard, s.passphrase)
			http.Error(writer, message, http.StatusConflict)
		} else if err := handle(writer, request); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
}

// sendBatches streams the signed batches until the client is gone, which ends the server.
func (s *shardServer) sendBatches(writer http.ResponseWriter, request *http.Request) error {
	if s.hasClient.Swap(true) {
		return errors.New("another process is closing its chain")
	}
	encoder, controller := gob.NewEncoder(writer), http.NewResponseController(writer)
	err := controller.Flush()
	for err == nil {
		var ledgers []signedLedger
		if ledgers, err = s.signer.receiveBatch(request.Context()); err != nil {
			break
		}
		batch := make([]wireLedger, len(ledgers))
		for index := range ledgers {
			batch[index] = ledgers[index].toWire()
		}
		err = errors.Join(encoder.Encode(batch), controller.Flush())
	}
	s.finish(fmt.Errorf("send signed transactions to the process that closes the chain: %w", err))
	return nil
}

// receiveOffers returns only with an error, which ends the server.
func (s *shardServer) receiveOffers(_ http.ResponseWriter, request *http.Request) error {
	for {
		offers, err := readOffers(request.Body)
		if err == nil {
			err = s.signer.supplyOffers(request.Context(), offers)
		}
		if err != nil {
			s.finish(fmt.Errorf("receive offers from the process that closes the chain: %w", err))
			return err
		}
	}
}

// readOffers reads one message of offersPath.
func readOffers(stream io.Reader) (makerOffers, error) {
	var sizeBytes uint32
	if err := binary.Read(stream, binary.BigEndian, &sizeBytes); err != nil {
		return nil, err
	}
	if sizeBytes > maxOffersBytes {
		return nil, fmt.Errorf("the offers have %d bytes, expected at most %d", sizeBytes, maxOffersBytes)
	}
	encoded := make([]byte, sizeBytes)
	if _, err := io.ReadFull(stream, encoded); err != nil {
		return nil, err
	}
	return decodeOffers(encoded)
}

func (s *shardServer) receiveFile(_ http.ResponseWriter, request *http.Request) error {
	path := request.PathValue("path")
	if !filepath.IsLocal(path) || !filepath.IsLocal(strings.TrimPrefix(path, LakePrefix)) {
		return fmt.Errorf("path %.200q is outside the archive and the lake", path)
	}
	_, err := s.files.writeFile(path, func(file io.Writer) error {
		_, err := io.Copy(file, request.Body)
		return err
	})
	return err
}

func (s *shardServer) receiveSummary(_ http.ResponseWriter, request *http.Request) error {
	var summary chainSummary
	if err := gob.NewDecoder(request.Body).Decode(&summary); err != nil || summary.Manifest == nil {
		return errors.Join(errors.New("the summary is malformed"), err)
	}
	summary.Manifest.Shard = s.shard
	s.files.copySizes(summary.Manifest)
	if err := summary.write(s.directory); err != nil {
		return err
	}
	s.manifest.Store(summary.Manifest)
	return nil
}
