// What is derived from the cluster's status: alarms and Prometheus metrics.
#pragma once

#include "catalog/status_operations.h"

namespace fta::admin {

// Adds the alarms that no single node raises.
catalog::ClusterStatus add_cluster_alarms(catalog::ClusterStatus status);

// The Prometheus text format. deploy/alerts.yml uses these names.
std::string format_metrics(const catalog::ClusterStatus& status);

}  // namespace fta::admin
