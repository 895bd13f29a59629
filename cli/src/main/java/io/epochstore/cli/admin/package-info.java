/** The operator's commands on the admin API: status, nodes, operations, history, settings and upgrades. */
package io.epochstore.cli.admin;
