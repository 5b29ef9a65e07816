//! The configuration of an nginx load balancer that gives phones one address for all servers.

use xorcast_config::ClusterConfig;

/// Returns a `stream` block with a `listen` directive for each of `listen_addresses`.
pub fn format_nginx_config(config: &ClusterConfig, listen_addresses: &[String]) -> String {
    let (mut routes, mut upstreams) = (String::new(), String::new());
    for (listener, address) in config.list_phone_listeners() {
        routes += &format!("        {listener}.* xorcast-{listener};\n");
        upstreams += &format!("    upstream xorcast-{listener} {{ server {address} max_fails=0; }}\n");
    }
    let format_directive = |address| format!("        listen {address} backlog=65535 so_keepalive=2m:4s:9;\n");
    let listen_directives = String::from_iter(listen_addresses.iter().map(format_directive));
    format!(
        "stream {{
    map $ssl_preread_server_name $xorcast_listener {{
        hostnames;
{routes}    }}
{upstreams}    server {{
{listen_directives}        ssl_preread on;
        proxy_pass $xorcast_listener;
        proxy_connect_timeout 2s;
        # A phone's connection is idle between matches.
        proxy_timeout 30d;
        proxy_socket_keepalive on;
    }}
}}
"
    )
}
