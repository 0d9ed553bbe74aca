//! The proxy variables of HTTP clients. The program follows none, and so must not contact the issuer against them.

use std::net::IpAddr;

use anyhow::{Result, bail};
use reqwest::Url;
use selkie_client::Client;

/// Fails if the environment asks for a proxy to the issuer, and the home has none.
pub fn check_proxy_variables(client: &Client) -> Result<()> {
    let url = &client.environment().network.file.issuer.url;
    if client.get_proxy()?.is_none()
        && let Some(name) = find_proxy_variable(url, |name| std::env::var(name).ok())
    {
        bail!(
            "{name} is set, but selkie uses only the home's SOCKS5 proxy, and would show this machine's address to the issuer: \
             set one with `selkie settings --proxy`, or unset {name} to connect directly"
        );
    }
    Ok(())
}

/// Returns the name of a variable that applies to `url`. None applies to a loopback host or one in `NO_PROXY`.
fn find_proxy_variable(url: &str, get_value: impl Fn(&str) -> Option<String>) -> Option<String> {
    let find = |name: &str| {
        let mut names = [name.to_lowercase(), name.to_uppercase()].into_iter();
        names.find_map(|name| get_value(&name).filter(|value| !value.is_empty()).map(|value| (name, value)))
    };
    let url = Url::parse(url).ok()?;
    let host = url.host_str()?.trim_matches(['[', ']']);
    let is_match = |entry: &str| {
        let domain = entry.trim().trim_start_matches('.').to_lowercase();
        domain == "*" || host == domain || host.ends_with(&format!(".{domain}"))
    };
    let is_exempt = host == "localhost"
        || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
        || find("no_proxy").is_some_and(|(_, list)| list.split(',').any(is_match));
    let (name, _) = find(&format!("{}_proxy", url.scheme())).or_else(|| find("all_proxy"))?;
    (!is_exempt).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variable_applies_by_scheme_and_host() {
        for (url, variables, expected_name) in [
            ("https://issuer.test", "HTTPS_PROXY=proxy", Some("HTTPS_PROXY")),
            ("http://192.0.2.1:7480", "all_proxy=proxy NO_PROXY=other.test", Some("all_proxy")),
            ("https://issuer.test", "HTTP_PROXY=proxy HTTPS_PROXY=", None),
            ("https://a.issuer.test", "ALL_PROXY=proxy no_proxy=other.test,.issuer.test", None),
            ("http://127.0.0.1:7480", "HTTP_PROXY=proxy", None),
        ] {
            let get_value = |name: &str| {
                variables.split(' ').find_map(|pair| Some(pair.strip_prefix(name)?.strip_prefix('=')?.into()))
            };
            assert_eq!(find_proxy_variable(url, get_value).as_deref(), expected_name, "{url} with {variables}");
        }
    }
}
