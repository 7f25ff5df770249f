// Updates the document in place, so that a selection survives unless its own text changes. Text is only
// ever assigned to textContent.
export function setText(element, value) {
  if (element.textContent !== String(value)) element.textContent = value;
}

// setChildren makes parent's children match descriptions of [tag, content, className], where content is
// text or a list of descriptions. The tag at an index never changes.
export function setChildren(parent, descriptions) {
  while (parent.children.length > descriptions.length) parent.lastElementChild.remove();
  descriptions.forEach(([tag, content, className = ""], index) => {
    const child = parent.children[index] ?? parent.appendChild(document.createElement(tag));
    child.className = className;
    if (Array.isArray(content)) setChildren(child, content);
    else setText(child, content);
  });
}
