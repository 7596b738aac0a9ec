package nodesettings

import (
	"fmt"

	"ledgersync/internal/source/tip"
	"ledgersync/internal/wire/protocol"
)

// ListIgnoredKeys describes each difference from the configuration that no mirror command explains. Status lists them as errors.
func ListIgnoredKeys(settings *protocol.NodeSettings, options *Configuration) (messages []string) {
	compare := func(key string, isSet bool, configured, actual any) {
		if isSet && configured != actual {
			messages = append(messages, fmt.Sprintf("%s is %v in the configuration of %s, but the node keeps %v; "+
				"correct the configuration, or run 'ledgersync settings set %[1]s=%[2]v'", key, configured, options.Name, actual))
		}
	}
	compare("replicas", options.Replicas != 0, options.Replicas, settings.Replicas)
	compare("transient_timeout", options.TransientTimeout != 0, options.TransientTimeout, settings.TransientTimeout)
	compare("publish_grace", options.PublishGrace != 0, options.PublishGrace, settings.PublishGrace)
	compare("store_timeout", options.StoreTimeout != 0, options.StoreTimeout, settings.StoreTimeout)
	for _, config := range options.Mirrors {
		index := findMirror(settings.Mirrors, config.URL)
		if index >= 0 && !settings.Mirrors[index].IsAdded && settings.Mirrors[index] != config {
			messages = append(messages, fmt.Sprintf("mirror %s has other caps or credentials in the configuration of %s than in the node; "+
				"to change them, run 'ledgersync settings apply'", GetMirrorName(config.URL), options.Name))
		}
	}
	if len(options.MetaSources) > 0 && len(settings.MetaSources) == 0 {
		messages = append(messages, fmt.Sprintf("the node uses no meta source of the configuration of %s; "+
			"correct the configuration, or run 'ledgersync settings apply'", options.Name))
	}
	// After an edit and 'settings apply' the node is newer than options, and the advice above would undo the edit or change nothing.
	for index := range messages {
		messages[index] += fmt.Sprintf("; if the file has changed since %s started, restart it", options.Name)
	}
	return messages
}

// ListDifferences describes everything that 'settings apply' would change with the configuration of options.
func ListDifferences(settings *protocol.NodeSettings, options *Configuration) []string {
	withoutSources := *options
	withoutSources.Mirrors = nil
	withoutSources.MetaSources = nil
	messages := append([]string{}, ListIgnoredKeys(settings, &withoutSources)...)
	compare := func(key string, configured, actual []protocol.MirrorConfig, getName func(string) string) {
		for _, config := range actual {
			if findMirror(configured, config.URL) < 0 {
				messages = append(messages, fmt.Sprintf("the node has %s %s, which the configuration of %s lacks",
					key, getName(config.URL), options.Name))
			}
		}
		for _, config := range configured {
			difference := "is not in use"
			if index := findMirror(actual, config.URL); index >= 0 {
				config.IsAdded = actual[index].IsAdded
				if config == actual[index] {
					continue
				}
				difference = "has other caps or credentials than in the node"
			}
			messages = append(messages, fmt.Sprintf("%s %s in the configuration of %s %s", key, getName(config.URL), options.Name, difference))
		}
	}
	compare("mirror", options.Mirrors, settings.Mirrors, GetMirrorName)
	compare("meta_source", options.MetaSources, settings.MetaSources, GetMirrorName)
	compare("network", convertEndpoints(options.NetworkURLs), convertEndpoints(settings.NetworkURLs), getEndpointName)
	return messages
}

func convertEndpoints(urls []string) (sources []protocol.MirrorConfig) {
	for _, url := range urls {
		sources = append(sources, protocol.MirrorConfig{URL: url})
	}
	return sources
}

// getEndpointName returns the name by which errors refer to a network endpoint, which hides its credentials.
func getEndpointName(url string) string {
	client, err := tip.NewClient(url)
	if err != nil {
		return ""
	}
	defer client.Close()
	return client.String()
}

// Describe returns the part of settings that status shows.
func Describe(settings *protocol.NodeSettings, storeCount int) protocol.SettingsStatus {
	return protocol.SettingsStatus{
		Stores: storeCount, TransientTimeoutSeconds: settings.TransientTimeout.Seconds(),
		PublishGraceSeconds: settings.PublishGrace.Seconds(), StoreTimeoutSeconds: settings.StoreTimeout.Seconds(),
	}
}
