package simulator

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
)

// These tests hold the promise that a rotation fails no query. Those of cmd/ledgersync rotate
// through the commands and signals, in real time, where a stall of the machine may cause status 503 through a timeout.

const (
	rotationLastLedger = 63 + 128*15
	// rotationSeedCount covers each jitter of newBackend.
	rotationSeedCount = 3
)

// rotationRun names a key of rotationCases.
type rotationRun struct {
	Name string
	Seed int64
}

var rotationCases = map[string]func(*rotation){
	"tokens_and_certificate":   (*rotation).rotateTokensAndCertificate,
	"cluster_secret":           (*rotation).rotateClusterSecret,
	"every_secret_during_sync": (*rotation).rotateEverySecretDuringSync,
}

func TestRotationFailsNoQuery(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, rotationLastLedger, 1)
	for name := range rotationCases {
		for seed := range int64(rotationSeedCount) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				command := child{
					binaryPath: getChildBinary(t), testName: "TestRotationChild", name: fmt.Sprint(name, "/", seed),
					directory: t.TempDir(), sharedDirectory: source.Directory, parameters: rotationRun{name, seed},
				}.newCommand(t.Context())
				var log bytes.Buffer
				command.Stderr = &log
				output, err := command.Output()
				if err != nil {
					t.Fatalf("%v: %s\n%s", err, output, log.Bytes()[max(0, log.Len()-20_000):])
				}
				t.Logf("%s", output)
			})
		}
	}
}

// TestRotationChild is one run of TestRotationFailsNoQuery.
func TestRotationChild(t *testing.T) {
	var run rotationRun
	readChildParameters(t, &run)
	log := &recordedLog{}
	options := runner.Options{Scenario: &scenario.Scenario{Name: run.Name, Seed: run.Seed}}
	Run(t, options, log, func(ctx context.Context, options runner.Options) {
		r := newRotation(ctx, options.Backend.(*backend), log)
		rotationCases[run.Name](r)
		fmt.Printf("%d requests were answered, and %d had status 503 after a kill", r.successCount.Load(), r.unavailableCount.Load())
		os.Exit(0)
	})
}

func (r *rotation) rotateTokensAndCertificate() {
	const reloaded, invalid = `reloaded the file" setting=`, `its previous content still applies" setting=`
	oldCertificate, oldKey := r.createCertificate(2998)
	newCertificate, newKey := r.createCertificate(2999)
	expiredCertificate, expiredKey := r.createCertificate(2001)
	r.replaceAccessFiles(formatTokens(oldToken), oldCertificate, oldKey)
	r.startNode(1, 2, 255)

	r.replaceAccessFiles(formatTokens(oldToken, newToken), newCertificate, oldKey)
	r.waitForStoreLines(1, reloaded+"token_file")
	r.waitForStoreLines(1, invalid+"tls_certificate")
	r.changeLoad(func() { r.token = newToken })

	r.replaceAccessFiles(formatTokens(oldToken, newToken)+"scope = 1", expiredCertificate, expiredKey)
	r.waitForStoreLines(1, invalid+"token_file")
	r.waitForStoreLines(1, "the certificate expired at 2001")

	r.replaceAccessFiles(formatTokens(newToken), newCertificate, newKey)
	r.waitForStoreLines(2, reloaded+"token_file")
	r.waitForStoreLines(1, reloaded+"tls_certificate")
	r.waitForStatusCode(oldToken, http.StatusUnauthorized)
	r.requireCertificateYear(2999)

	// Only the signal reloads files that have not changed.
	for _, store := range r.selectHosts(cluster.RoleStore) {
		store.getIncarnation().hangups <- syscall.SIGHUP
	}
	r.waitForStoreLines(3, reloaded+"token_file")
	r.waitForStoreLines(2, reloaded+"tls_certificate")
}

func (r *rotation) rotateClusterSecret() {
	r.startNode(3, 3, 511)
	coordinators, stores, workers := r.groupHosts()
	r.editSecret(config.AddSecret)
	for _, h := range slices.Concat(workers[:1], stores, coordinators, workers[1:]) {
		r.restartProcess(h, false)
	}
	r.editSecret(config.RetireSecret)
	for _, h := range slices.Concat(coordinators, stores) {
		r.restartProcess(h, false)
	}
}

// rotateEverySecretDuringSync lets the sync advance by two segments during each restart, and kills every second process.
func (r *rotation) rotateEverySecretDuringSync() {
	oldCertificate, oldKey := r.createCertificate(2998)
	newCertificate, newKey := r.createCertificate(2999)
	r.replaceAccessFiles(formatTokens(oldToken), oldCertificate, oldKey)
	r.ledgersPerRestart = 128
	r.startNode(3, 3, 63)
	coordinators, stores, workers := r.groupHosts()

	r.editSecret(config.AddSecret)
	r.replaceAccessFiles(formatTokens(oldToken, newToken), newCertificate, newKey)
	for index, h := range slices.Concat(stores, workers, coordinators) {
		r.restartProcess(h, index%2 == 0)
	}
	r.waitForStatusCode(newToken, http.StatusOK)
	r.changeLoad(func() { r.token = newToken })
	r.replaceAccessFiles(formatTokens(newToken), newCertificate, newKey)
	r.waitForStatusCode(oldToken, http.StatusUnauthorized)
	r.editSecret(config.RetireSecret)
	for index, h := range slices.Concat(stores, coordinators) {
		r.restartProcess(h, index%2 == 1)
	}
	r.mirrorLedger.Store(rotationLastLedger)
	r.waitForMirrorLedger()
	r.requireCertificateYear(2999)
}
